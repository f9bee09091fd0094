#include "runtime/execution/shard_map.h"

#include <algorithm>

namespace lockstep {

ShardMap::ShardMap(const Topology& topology, size_t step_count)
    : targets_(step_count, std::make_shared<Topology::Hop>(
                               topology.hops.empty() ? Topology::Hop{{topology.node_index}, topology.node_ranges}
                                                     : topology.hops.back())) {}

void ShardMap::SetShards(int operator_index, int node_index, std::span<const KeyGroupRange> ranges) {
  Topology::Hop hop = *targets_.at(operator_index);
  const auto old_nodes = std::ranges::equal_range(hop.target_nodes, node_index);
  const auto begin = hop.target_ranges.begin() + (old_nodes.begin() - hop.target_nodes.begin());
  const auto end = begin + std::ssize(old_nodes);
  const auto has_gap = [](KeyGroupRange range, KeyGroupRange next_range) { return range.end != next_range.begin; };
  if (old_nodes.empty() || ranges.empty() || ranges.front().begin != begin->begin || ranges.back().end != end[-1].end ||
      std::ranges::any_of(ranges, [](KeyGroupRange range) { return range.begin >= range.end; }) ||
      std::ranges::adjacent_find(ranges, has_gap) != ranges.end()) {
    throw JobError("malformed data: {} shards of operator {} do not cover the key groups of node {}", ranges.size(),
                   operator_index, node_index);
  }
  hop.target_ranges.insert(hop.target_ranges.erase(begin, end), ranges.begin(), ranges.end());
  hop.target_nodes.insert(hop.target_nodes.erase(old_nodes.begin(), old_nodes.end()), ranges.size(), node_index);
  targets_[operator_index] = std::make_shared<Topology::Hop>(std::move(hop));
}

}  // namespace lockstep
