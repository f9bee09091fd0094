#pragma once

#include <vector>

#include "plan/logical_plan.h"

namespace lockstep {

// Gives equal Calcs the union of their CalcNode::checks, since a shared operator executes the inputs of only one use.
void ShareChecks(std::vector<Query>& queries);

}  // namespace lockstep
