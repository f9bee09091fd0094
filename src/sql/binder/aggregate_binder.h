#pragma once

#include "sql/binder/expression_binder.h"

namespace lockstep {

// Whether `syntax` itself calls one of Flink's aggregate functions, supported or not.
bool IsAggregateCall(const SyntaxExpression& syntax);

// `binder` binds the arguments. Throws PlanError for an unsupported function or argument.
AggregateTerm BindAggregateCall(const SyntaxExpression& call, const ExpressionBinder& binder);

// Binds PERCENTILE as a function of all its values. `add_term` returns the result of the ARRAY_AGG that collects those.
ExpressionPtr BindPercentile(const SyntaxExpression& call, const ExpressionBinder& binder,
                             const std::function<ExpressionPtr(const AggregateTerm& term)>& add_term);

}  // namespace lockstep
