#include "runtime/exchange/topology.h"

#include <algorithm>

#include "runtime/exchange/node_groups.h"

namespace lockstep {

Topology::Topology(std::span<const KeyGroupRange> node_ranges, int node_index, int grid_min_node_count)
    : node_index(node_index),
      node_count(static_cast<int>(node_ranges.size())),
      node_ranges(node_ranges.begin(), node_ranges.end()) {
  if (node_count == 1) return;
  const NodeGroups groups(node_count, NodeGroups::ChooseGroupSize(node_count, grid_min_node_count));
  group_count = groups.group_count();
  parent_node = groups.GetParent(node_index);
  child_nodes = groups.ListChildren(node_index);
  const int own_group = groups.FindGroup(node_index);
  const int own_rank = node_index - groups.GetFirstNode(own_group);

  if (group_count > 1) {
    Hop& hop = hops.emplace_back();
    for (int group = 0; group < group_count; ++group) {
      const int first_node = groups.GetFirstNode(group);
      hop.target_nodes.push_back(first_node + own_rank % groups.GetGroupSize(group));
      hop.target_ranges.push_back({node_ranges[first_node].begin, node_ranges[groups.GetFirstNode(group + 1) - 1].end});
      if (group == own_group) continue;
      for (int rank = 0; rank < groups.GetGroupSize(group); ++rank) {
        hop.sender_count += rank % groups.GetGroupSize(own_group) == own_rank;
      }
    }
  }

  Hop& hop = hops.emplace_back();
  hop.sender_count = groups.GetGroupSize(own_group) - 1;
  for (int node = groups.GetFirstNode(own_group); node < groups.GetFirstNode(own_group + 1); ++node) {
    hop.target_nodes.push_back(node);
    hop.target_ranges.push_back(node_ranges[node]);
  }
}

size_t Topology::FindHopIndex(int sender_node) const {
  return std::ranges::binary_search(hops.back().target_nodes, sender_node) ? hops.size() - 1 : 0;
}

}  // namespace lockstep
