#pragma once

#include <memory>
#include <span>
#include <vector>

#include "runtime/exchange/topology.h"

namespace lockstep {

// The shards of each keyed operator on this node and on its peers in the last hop, so that a row is partitioned once,
// by its sender. It may be out of date: a batch names its key groups, and each shard that overlaps them selects its own
// rows. Copies are cheap and independent.
class ShardMap {
 public:
  // At first it assumes one shard on each node.
  ShardMap(const Topology& topology, size_t step_count);

  // The hop has an entry for each shard.
  const Topology::Hop& GetTargets(int operator_index) const { return *targets_[operator_index]; }

  // Throws JobError unless the ascending `ranges` cover exactly the key groups of `node_index`.
  void SetShards(int operator_index, int node_index, std::span<const KeyGroupRange> ranges);

 private:
  std::vector<std::shared_ptr<const Topology::Hop>> targets_;  // By step index.
};

}  // namespace lockstep
