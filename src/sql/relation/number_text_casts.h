#pragma once

#include "sql/relation/relation.h"

// Flink's planner takes the cast of a FLOAT or DOUBLE to a string of any length for lossless. It removes that cast
// below another one to a string or a number, which then converts the number itself.
namespace lockstep {

// Truncates `text` to `target`, and pads it if that is a CHAR. Throws PlanError if the CHAR is too long.
ExpressionPtr MakeLengthCast(ExpressionPtr text, const DeclaredLength& target);

// `result` is the value of one of the planner's casts, from a value with the constraints `source` to the length
// `target`. Returns it with Expression::pending_cast_length if Flink may remove an inner cast. That one remains until
// the keys of GROUP BY have been matched, because it can be one of them.
ExpressionPtr MarkPendingCast(const ExpressionPtr& result, const TypeConstraints& source, const DeclaredLength& target);

// Wraps a marked column in an identity call, so that an operator gets it as a separate input from the unmarked column.
// Returns any other `value` unchanged.
ExpressionPtr WrapPendingColumn(const ExpressionPtr& value);

// Removes the inner cast of each marked cast in `expression`. One that is behind a column stays pending.
ExpressionPtr MergePendingCasts(const ExpressionPtr& expression);

// Applies MergePendingCasts to `expression`, and protects its remaining casts from any that is put around it later.
ExpressionPtr ProtectNumberCasts(const ExpressionPtr& expression);

// Flink evaluates the cast of a constant before a cast in another projection reaches it. Clears the marks of such casts
// in the columns and the expressions of `relation`.
void UnmarkConstantCasts(Relation& relation);

// Whether `number` may give another value of `type` than its complete text does.
bool DiffersFromParsedText(const DataType& number, const DataType& type);

// `number` is FLOAT or DOUBLE.
int GetMaxTextLength(const DataType& number);

}  // namespace lockstep
