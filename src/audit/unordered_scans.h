#pragma once

#include <set>

#include "physical/physical_plan.h"

namespace lockstep {

// The job reads a stateless branch of a UNION ALL in an unordered pipeline, whose positions are independent of those of
// the other branches. Returns the indexes, from left to right, of the query's scans that are read as `is_ordered` says.
std::set<int> SelectScans(const PhysicalPlan& plan, int query_index, bool is_ordered);

}  // namespace lockstep
