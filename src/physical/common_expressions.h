#pragma once

#include <vector>

#include "physical/physical_plan.h"

namespace lockstep {

// Inserts a transform after each stream whose ExpressionTransforms repeat a call, so that it is computed once. Only
// calls that cannot fail, and that some consumer evaluates for every row anyway, are shared. No consumer's output
// changes, so neither does any state. It renumbers `nodes`.
void ShareCommonExpressions(std::vector<PhysicalNode>& nodes);

}  // namespace lockstep
