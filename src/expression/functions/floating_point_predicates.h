#pragma once

#include "expression/function_call.h"

namespace lockstep {

// Flink's planner merges the terms of an AND or OR that compare one value with constants into a single search. For a
// floating-point value that changes the result for -0.0 and NaN. This rewrites such terms to give Flink's result.
void MergeFloatingPointComparisons(FunctionCall& connective);

// Binds "= BITS" or "<> BITS", which compare a number with the constant 0 and tell -0.0 from it.
ExpressionPtr BindZeroBitsTest(const FunctionCall& call);

}  // namespace lockstep
