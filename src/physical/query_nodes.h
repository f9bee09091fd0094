#pragma once

#include <vector>

#include "physical/physical_plan.h"

namespace lockstep {

// Returns the query's sink and every node that it depends on, consumers first.
std::vector<const PhysicalNode*> FindQueryNodes(const PhysicalPlan& plan, int query_index);

}  // namespace lockstep
