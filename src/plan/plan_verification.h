#pragma once

#include <string_view>

#include "plan/logical_plan.h"

// The invariants of a logical plan. A violation throws InternalError that names `producer`, the step that made the
// plan.
namespace lockstep {

// Each column reference has the index and the type of a column of `input`, and each call can be evaluated.
void VerifyExpression(const Expression& expression, const Schema& input, std::string_view producer);

// Each node has the inputs of its operation, reads only their columns, and has the column types that it computes.
// No Calc reads another Calc.
void VerifyPlan(const LogicalNode& root, std::string_view producer);

}  // namespace lockstep
