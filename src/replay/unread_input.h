#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "connectors/connector.h"

// The end of a bounded input emits every window, complete or not, and a query without state has no watermark. So only
// the records after such a job's positions show whether it has read all those of the windows up to a boundary.
namespace lockstep {

// `remaining_partitions` are by table index of `plan`, and start at the earlier job's positions. Describes a record of
// theirs that is not late and can affect a window up to the plan's 'lockstep.window-end.after', or says that none has
// passed that time yet. Returns nothing if those windows are complete. Blocks.
std::optional<std::string> FindUnreadInput(const LogicalPlan& plan, const JobConnectors& connectors,
                                           const std::map<int, std::vector<PartitionInfo>>& remaining_partitions);

}  // namespace lockstep
