#pragma once

#include "sql/parser/syntax.h"
#include "sql/relation/expression_rewrite.h"

// Conversions whose value depends on the order of Flink's simplifications. Only the binder can find them, because it
// folds constants and merges casts. It records them in Expression::refusal.
namespace lockstep {

// Both return `result`, which is `syntax` applied to its bound operands, with the refusal that it has or inherits.
ExpressionPtr AttachCastRefusal(const SyntaxExpression& syntax, const ExpressionPtr& operand,
                                const ExpressionPtr& result);
ExpressionPtr AttachCallRefusal(const SyntaxExpression& syntax, const Expressions& operands,
                                const ExpressionPtr& result);

// Returns `operands` without the refusals of truncated number texts, if Flink puts no cast around the operands of
// `call`.
Expressions AcceptNumberTexts(const SyntaxExpression& call, Expressions operands);

Refusal DescribeLongFloatConstant(const Expression& constant, SqlLocation location);

}  // namespace lockstep
