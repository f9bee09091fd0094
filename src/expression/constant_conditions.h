#pragma once

#include <optional>
#include <vector>

#include "expression/expression.h"

// Conditions that Flink's planner reduces to a constant, and the branches of a CASE that remain.
namespace lockstep {

// Returns whether `condition` is TRUE, or std::nullopt if Flink evaluates it for each row.
std::optional<bool> FindConstantTruth(const Expression& condition);

struct CaseBranches {
  std::vector<ExpressionPtr> conditions;
  std::vector<ExpressionPtr> results;  // One for each condition, and then the result if none is TRUE.
};

CaseBranches FindReachableBranches(const Expression& case_call);

// Returns the operand to which Flink simplifies `value`, or `value` itself.
ExpressionPtr SkipIdentityCalls(const ExpressionPtr& value);

}  // namespace lockstep
