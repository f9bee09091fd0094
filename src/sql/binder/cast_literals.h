#pragma once

#include "expression/literal_digits.h"
#include "sql/parser/syntax.h"
#include "sql/relation/expression_rewrite.h"
#include "sql/relation/relation.h"

// Flink's cast of a literal to FLOAT or DECIMAL changes only its type, so a further cast starts from all its digits.
namespace lockstep {

// Returns Expression::original_literal for `result`, which is `cast` applied to `argument`.
ExpressionPtr FindOriginalLiteral(const SyntaxExpression& cast, const ExpressionPtr& argument,
                                  const Expression& result);

// Returns `literal` as `type` if its original digits give another value than its rounded ones, and otherwise nullptr.
ExpressionPtr RecastLiteral(const ExpressionPtr& literal, const DataType& type);

// Applies RecastLiteral to the literals in `column` that a cast above `relation` reaches. Appends the result to the
// columns of `relation` and returns a reference to it, or returns nullptr if no literal changes. With `is_merged`,
// Flink puts the cast directly into a projection at the top of `relation`.
ExpressionPtr RecastLiteralColumn(RelationPtr& relation, int column, const DataType& type, bool is_merged);

// Applies RecastLiteralColumn to the casts in the projections and aggregates of `relation`. Throws PlanError if one
// reads a column with a FLOAT constant that ReduceLiteral changes, since the order of Flink's rules decides which value
// it sees.
RelationPtr RecastLiteralColumns(const RelationPtr& relation);

// Returns `call` with the original digits of its bound among `arguments`, for UnifyRoundedBounds, if it is a
// comparison.
ExpressionPtr KeepBoundDigits(const ExpressionPtr& call, const Expressions& arguments);

// Flink's planner converts the arguments of some calls, and sees the original digits of a cast literal. Its generated
// code converts those of the others, and sees the rounded value.
Expressions RoundCastLiterals(const SyntaxExpression& call, Expressions arguments);

// Applies ReduceLiteral to a FLOAT constant other than the cast of a numeric literal. Returns any other `value`
// unchanged.
ExpressionPtr ReduceComputedFloat(const ExpressionPtr& value);

// Whether Flink's planner, and not its generated code, converts the arguments of this function.
bool ConvertsInPlanner(const std::string& function_name);

// Returns the literal that `filter` equates with `column`, or nullptr.
ExpressionPtr FindEqualLiteral(const FilterRelation& filter, int column);

}  // namespace lockstep
