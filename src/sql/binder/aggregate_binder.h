#pragma once

#include "sql/binder/expression_binder.h"

namespace lockstep {

// Whether `syntax` itself calls one of Flink's aggregate functions, supported or not.
bool IsAggregateCall(const SyntaxExpression& syntax);

// `binder` binds the arguments. Throws PlanError for an unsupported function or argument.
AggregateTerm BindAggregateCall(const SyntaxExpression& call, const ExpressionBinder& binder);

}  // namespace lockstep
