#pragma once

#include <set>
#include <vector>

#include "plan/logical_plan.h"
#include "sql/binder/table_binder.h"

namespace lockstep {

// In a sink that upserts, the last row of a key wins. So the query must order the rows of each key: that must identify
// a window, a CUMULATE period, a row within each window, or a row of an updating result. Returns
// Query::ordered_key_columns. Throws PlanError, also for an updating result and a sink that only appends.
std::set<int> ValidateSinkKey(const BoundTable& sink, const LogicalNodePtr& root,
                              const std::vector<WindowIdentity>& window_identities);

}  // namespace lockstep
