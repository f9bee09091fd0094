#include "runtime/exchange/topology.h"

#include <algorithm>

#include "runtime/exchange/node_groups.h"

namespace lockstep {
namespace {

void AddTarget(int target_node, KeyGroupRange range, Topology::Hop& hop) {
  if (!hop.target_nodes.empty() && hop.target_nodes.back() == target_node &&
      hop.target_ranges.back().end == range.begin) {
    hop.target_ranges.back().end = range.end;
  } else {
    hop.target_nodes.push_back(target_node);
    hop.target_ranges.push_back(range);
  }
}

}  // namespace

Topology::Topology(const KeyGroupMap& key_groups, int node_index, int grid_min_node_count)
    : node_index(node_index), node_count(key_groups.node_count()), key_groups(key_groups) {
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
      hop.peer_nodes.push_back(groups.GetFirstNode(group) + own_rank % groups.GetGroupSize(group));
      if (group == own_group) continue;
      for (int rank = 0; rank < groups.GetGroupSize(group); ++rank) {
        hop.sender_count += rank % groups.GetGroupSize(own_group) == own_rank;
      }
    }
    for (const auto& [range, owner] : key_groups.entries())
      AddTarget(hop.peer_nodes[groups.FindGroup(owner)], range, hop);
    if (hop.target_nodes.size() > hop.peer_nodes.size()) {
      for (const int node : hop.target_nodes) hop.peer_indexes.push_back(groups.FindGroup(node));
    }
  }

  Hop& hop = hops.emplace_back();
  hop.sender_count = groups.GetGroupSize(own_group) - 1;
  for (int node = groups.GetFirstNode(own_group); node < groups.GetFirstNode(own_group + 1); ++node) {
    hop.peer_nodes.push_back(node);
  }
  for (const auto& [range, owner] : key_groups.entries()) {
    if (groups.FindGroup(owner) == own_group) AddTarget(owner, range, hop);
  }
}

size_t Topology::FindHopIndex(int sender_node) const {
  return std::ranges::binary_search(hops.back().peer_nodes, sender_node) ? hops.size() - 1 : 0;
}

}  // namespace lockstep
