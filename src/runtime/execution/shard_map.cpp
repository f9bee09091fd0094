#include "runtime/execution/shard_map.h"

#include <algorithm>

namespace lockstep {
namespace {

// Returns nothing if a range is empty.
std::vector<KeyGroupRange> MergeAdjacentRanges(std::span<const KeyGroupRange> ranges) {
  std::vector<KeyGroupRange> merged_ranges;
  for (const KeyGroupRange range : ranges) {
    if (range.begin >= range.end) return {};
    if (merged_ranges.empty() || merged_ranges.back().end != range.begin) merged_ranges.push_back(range);
    merged_ranges.back().end = range.end;
  }
  return merged_ranges;
}

}  // namespace

ShardMap::ShardMap(const Topology& topology, size_t step_count)
    : targets_(step_count,
               std::make_shared<Topology::Hop>(topology.hops.empty() ? Topology::Hop{{0}, {KeyGroupRange{}}, {0}}
                                                                     : topology.hops.back())) {}

void ShardMap::SetShards(int operator_index, int node_index, std::span<const KeyGroupRange> ranges) {
  Topology::Hop hop = *targets_.at(operator_index);
  std::vector<KeyGroupMap::Entry> entries;
  std::vector<KeyGroupRange> old_ranges;
  for (size_t index = 0; index < hop.target_nodes.size(); ++index) {
    if (hop.target_nodes[index] == node_index) {
      old_ranges.push_back(hop.target_ranges[index]);
    } else {
      entries.push_back({hop.target_ranges[index], hop.target_nodes[index]});
    }
  }
  if (old_ranges.empty() || MergeAdjacentRanges(ranges) != MergeAdjacentRanges(old_ranges)) {
    throw JobError("malformed data: {} shards of operator {} do not cover the key groups of node {}", ranges.size(),
                   operator_index, node_index);
  }
  for (const KeyGroupRange range : ranges) entries.push_back({range, node_index});
  std::ranges::sort(entries, {}, [](const KeyGroupMap::Entry& entry) { return entry.key_groups.begin; });
  hop.target_nodes.resize(entries.size());
  hop.target_ranges.resize(entries.size());
  std::ranges::transform(entries, hop.target_nodes.begin(), &KeyGroupMap::Entry::node_index);
  std::ranges::transform(entries, hop.target_ranges.begin(), &KeyGroupMap::Entry::key_groups);
  targets_[operator_index] = std::make_shared<Topology::Hop>(std::move(hop));
}

}  // namespace lockstep
