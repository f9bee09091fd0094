#include "runtime/exchange/topology.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>
#include <set>

#include "runtime/exchange/key_group_splitter.h"

namespace lockstep {
namespace {

class TopologyTest : public testing::TestWithParam<int> {
 protected:
  // Each node has three ranges, in a random order.
  TopologyTest() {
    std::vector<int> owners;
    for (int node = 0; node < GetParam(); ++node) owners.insert(owners.end(), 3, node);
    std::ranges::shuffle(owners, std::mt19937(GetParam()));
    for (const KeyGroupRange range : DivideKeyGroups({}, owners.size()))
      entries_.push_back({range, owners[entries_.size()]});
    const KeyGroupMap key_groups(entries_);
    for (int node = 0; node < GetParam(); ++node) nodes_.emplace_back(key_groups, node, 4);
  }

  std::vector<KeyGroupMap::Entry> entries_;
  std::vector<Topology> nodes_;
};

TEST_P(TopologyTest, RoutesEveryKeyGroupToItsOwner) {
  for (int sender = 0; sender < GetParam(); sender += 1 + GetParam() / 50) {
    for (const auto& [key_groups, owner] : entries_) {
      int node = sender;
      for (size_t hop_index = 0; hop_index < nodes_[sender].hops.size(); ++hop_index) {
        const Topology::Hop& hop = nodes_[node].hops[hop_index];
        const auto range = std::ranges::find_if(
            hop.target_ranges, [&](KeyGroupRange target) { return target.Contains(key_groups.end - 1); });
        ASSERT_NE(range, hop.target_ranges.end());
        node = hop.target_nodes[range - hop.target_ranges.begin()];
        ASSERT_TRUE(std::ranges::binary_search(hop.peer_nodes, node));
      }
      ASSERT_EQ(node, owner);
    }
  }
}

TEST_P(TopologyTest, ExpectsAsManyFramesAsAreSent) {
  for (size_t hop_index = 0; hop_index < nodes_[0].hops.size(); ++hop_index) {
    std::vector<int> sender_counts(GetParam());
    for (const Topology& node : nodes_) {
      for (const int target : node.hops[hop_index].peer_nodes) sender_counts[target] += target != node.node_index;
    }
    for (const Topology& node : nodes_) EXPECT_EQ(node.hops[hop_index].sender_count, sender_counts[node.node_index]);
  }
}

TEST_P(TopologyTest, FormsOneTreeWithFewPeersPerNode) {
  size_t child_count = 0;
  for (const Topology& node : nodes_) {
    for (const int child : node.child_nodes) EXPECT_EQ(nodes_[child].parent_node, node.node_index);
    EXPECT_LT(node.parent_node, node.node_index);
    child_count += node.child_nodes.size();
    std::set<int> peers(node.child_nodes.begin(), node.child_nodes.end());
    for (const Topology::Hop& hop : node.hops) peers.insert(hop.peer_nodes.begin(), hop.peer_nodes.end());
    EXPECT_LE(peers.size(), 2.7 * std::sqrt(GetParam()) + 2);
  }
  EXPECT_EQ(child_count, GetParam() - 1);
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, TopologyTest, testing::Values(1, 2, 3, 4, 5, 7, 17, 99, 999, 1000));

}  // namespace
}  // namespace lockstep
