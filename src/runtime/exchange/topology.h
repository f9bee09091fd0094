#pragma once

#include <span>
#include <vector>

#include "state/key_hash.h"

namespace lockstep {

// One node's peers for the exchange and for cuts.
//
// In a small cluster every node sends to every other. A large one is divided into about sqrt(N) groups of consecutive
// nodes: a row first hops to one member of its owner's group, and then to its owner.
struct Topology {
  struct Hop {
    std::vector<int> target_nodes;  // It includes this node.
    std::vector<KeyGroupRange> target_ranges;
    int sender_count = 0;  // The other nodes that send to this one.
  };

  static constexpr size_t kMaxHopCount = 2;

  Topology(std::span<const KeyGroupRange> node_ranges, int node_index, int grid_min_node_count);

  // Returns the hop in which `sender_node`, which is another node, sends to this one.
  size_t FindHopIndex(int sender_node) const;

  int node_index;
  int node_count;
  int group_count = 1;
  std::vector<KeyGroupRange> node_ranges;
  std::vector<Hop> hops;  // Empty for a single node.
  int parent_node = -1;   // In the tree that is rooted at node 0.
  std::vector<int> child_nodes;
};

}  // namespace lockstep
