#pragma once

#include <set>
#include <vector>

#include "physical/physical_plan.h"

namespace lockstep {

// Returns the nodes of the WatermarkTree of a stateful node.
std::vector<WatermarkNode> ListWatermarkNodes(const LogicalNode& root);

// Returns PlannerOptions::skippable_tables. Of the tables below an operator that skips idle inputs, these are the
// `propagating_tables`, and those whose idleness a timeout or a replayed override can start to propagate.
std::set<int> ListSkippableTables(const PhysicalPlan& plan, std::set<int> propagating_tables);

}  // namespace lockstep
