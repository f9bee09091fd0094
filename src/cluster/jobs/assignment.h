#pragma once

#include <set>
#include <vector>

#include "cluster/balancing/share_planner.h"
#include "cluster/control.pb.h"
#include "runtime/engine.h"

namespace lockstep {

// Returns a node index for each partition, so that the nodes' loads are about proportional to `node_weights`. A
// partition stays on its node in `previous_nodes`, which may be shorter or have kLostNode, if that has room for it.
// `node_loads` holds the loads assigned so far, and is updated.
std::vector<uint32_t> AssignPartitions(const std::vector<double>& partition_weights,
                                       const std::vector<int>& previous_nodes, const std::vector<double>& node_weights,
                                       std::vector<double>& node_loads);

// Adapts the placement of `manifest` to `members`. Unbounded partitions are weighted by the rows that they have had.
proto::Placement ChoosePlacement(const PhysicalPlan& plan, const proto::Manifest& manifest,
                                 const google::protobuf::RepeatedPtrField<proto::Member>& members);

// By node index. `manifest` gives the partitions' weights.
std::vector<NodeShare> ComputeNodeShares(const PhysicalPlan& plan, const proto::Manifest& manifest,
                                         const proto::Placement& placement);

// Returns the indexes in `next` of the nodes that gain key groups.
std::set<int> ListReceivingNodes(const proto::Placement& previous, const proto::Placement& next);

Assignment DecodeAssignment(const proto::Placement& placement, const proto::Manifest& manifest);

}  // namespace lockstep
