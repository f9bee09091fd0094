#pragma once

#include <vector>

#include "runtime/exchange/key_group_map.h"

namespace lockstep {

// One node's peers for the exchange and for cuts.
//
// In a small cluster every node sends to every other. A large one is divided into about sqrt(N) groups of consecutive
// nodes: a row first hops to one member of its owner's group, and then to its owner.
struct Topology {
  struct Hop {
    // By ascending range. A node may have several ranges, and the second of two hops has only those of its group.
    std::vector<int> target_nodes;
    std::vector<KeyGroupRange> target_ranges;
    std::vector<int> peer_nodes;  // The distinct target nodes, ascending. They include this node.
    int sender_count = 0;         // The other nodes that send to this one.
    // For the first of two hops, if a peer has several ranges: the index in `peer_nodes` of each target.
    std::vector<uint16_t> peer_indexes;
  };

  static constexpr size_t kMaxHopCount = 2;

  Topology(const KeyGroupMap& key_groups, int node_index, int grid_min_node_count);

  // Returns the hop in which `sender_node`, which is another node, sends to this one.
  size_t FindHopIndex(int sender_node) const;

  int node_index;
  int node_count;
  int group_count = 1;
  KeyGroupMap key_groups;
  std::vector<Hop> hops;  // Empty for a single node.
  int parent_node = -1;   // In the tree that is rooted at node 0.
  std::vector<int> child_nodes;
};

}  // namespace lockstep
