#pragma once

#include "expression/expression.h"

// The arrays that UNNEST derives from its argument.
namespace lockstep {

struct FunctionCall;

// The numbers from 1 to the length of `array`.
ExpressionPtr MakeOrdinalArray(const ExpressionPtr& array);

// The elements of `array` at the positions where `row_array` is not NULL. Flink's table function emits nothing for a
// NULL element of type ROW.
ExpressionPtr SkipNullRows(const ExpressionPtr& array, const ExpressionPtr& row_array);

// These bind the two calls above.
ExpressionPtr BindOrdinalArray(const FunctionCall& call);
ExpressionPtr BindNullRowSkipping(const FunctionCall& call);

}  // namespace lockstep
