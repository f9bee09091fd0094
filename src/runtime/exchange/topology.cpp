#include "runtime/exchange/topology.h"

#include <algorithm>
#include <cmath>

namespace lockstep {

Topology::Topology(std::span<const KeyGroupRange> node_ranges, int node_index, int grid_min_node_count)
    : node_index(node_index),
      node_count(static_cast<int>(node_ranges.size())),
      node_ranges(node_ranges.begin(), node_ranges.end()) {
  if (node_count == 1) return;
  // The last group takes the remainder, so that the loss or the return of a node leaves the other groups, and with them
  // most connections, as they are. Its size is between two and five thirds of the others'.
  const int group_size =
      node_count < grid_min_node_count ? node_count : static_cast<int>(std::lround(std::sqrt(node_count)));
  group_count = (node_count + group_size / 3) / group_size;
  const auto get_first_node = [&](int group) { return group == group_count ? node_count : group * group_size; };
  const auto get_group_size = [&](int group) { return get_first_node(group + 1) - get_first_node(group); };
  const int own_group = std::min(node_index / group_size, group_count - 1);
  const int own_rank = node_index - get_first_node(own_group);

  if (group_count > 1) {
    Hop& hop = hops.emplace_back();
    for (int group = 0; group < group_count; ++group) {
      const int first_node = get_first_node(group);
      hop.target_nodes.push_back(first_node + own_rank % get_group_size(group));
      hop.target_ranges.push_back({node_ranges[first_node].begin, node_ranges[get_first_node(group + 1) - 1].end});
      if (group == own_group) continue;
      for (int rank = 0; rank < get_group_size(group); ++rank) {
        hop.sender_count += rank % get_group_size(own_group) == own_rank;
      }
      if (node_index == 0) child_nodes.push_back(first_node);
    }
  }

  Hop& hop = hops.emplace_back();
  hop.sender_count = get_group_size(own_group) - 1;
  for (int node = get_first_node(own_group); node < get_first_node(own_group + 1); ++node) {
    hop.target_nodes.push_back(node);
    hop.target_ranges.push_back(node_ranges[node]);
    if (own_rank == 0 && node != node_index) child_nodes.push_back(node);
  }
  if (node_index != 0) parent_node = own_rank == 0 ? 0 : get_first_node(own_group);
}

}  // namespace lockstep
