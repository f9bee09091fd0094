#pragma once

#include <string>
#include <vector>

#include "expression/expression.h"

namespace lockstep {

// The AND or OR of two or more conditions, each of which keeps its meaning. MakeCall instead merges comparisons as
// Flink does within one condition, which changes their results for NaN and -0.0.
ExpressionPtr CombineConditions(const std::string& connective, std::vector<ExpressionPtr> conditions);

}  // namespace lockstep
