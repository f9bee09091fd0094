#pragma once

#include <vector>

#include "cluster/control.pb.h"
#include "runtime/engine.h"

namespace lockstep {

// Returns a node index for each partition, so that the nodes' loads are about proportional to `node_weights`.
// `node_loads` holds the loads assigned so far, and is updated.
std::vector<uint32_t> AssignPartitions(const std::vector<double>& partition_weights,
                                       const std::vector<double>& node_weights, std::vector<double>& node_loads);

// Returns the end of each node's range of key groups. No range is empty.
std::vector<uint32_t> AssignKeyGroups(const std::vector<double>& node_weights);

// Sets the key groups and partitions of `start`. Unbounded partitions are weighted by the rows that they have had.
void AssignWork(const PhysicalPlan& plan, const proto::Manifest& manifest, const proto::View& view,
                proto::StartAttempt& start);

Assignment DecodeAssignment(const proto::StartAttempt& start, const proto::Manifest& manifest);

}  // namespace lockstep
