#pragma once

#include "expression/function_call.h"

// Flink's planner holds a numeric literal as decimal digits, which may be more or fewer than its type has.
namespace lockstep {

ExpressionPtr RemoveOriginalLiteral(const ExpressionPtr& expression);

// Returns the literal to which Flink reduces a constant with the value of `literal`. A FLOAT keeps 7 significant
// digits, which become its Expression::original_literal.
ExpressionPtr ReduceLiteral(const ExpressionPtr& literal);

// Whether `value` is a numeric literal that ReduceLiteral changes once it is converted to FLOAT.
bool LosesFloatDigits(const Expression& value);

// Flink merges the comparisons of one value with literals in an AND or OR into ranges, and converts the digits of all
// bounds to their common type. Repeats that where it changes a bound. Throws PlanError where the order of
// Flink's rules decides that type, as with a redundant bound.
void UnifyRoundedBounds(FunctionCall& connective);

}  // namespace lockstep
