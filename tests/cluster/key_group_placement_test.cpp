#include "cluster/jobs/key_group_placement.h"

#include <gtest/gtest.h>

#include <random>

namespace lockstep {
namespace {

double GetOwnedShare(const KeyGroupMap& map, int node_index) {
  double size = 0;
  for (const KeyGroupRange range : map.ListRanges(node_index)) size += range.size();
  return size / kKeyGroupCount;
}

class KeyGroupPlacementTest : public testing::TestWithParam<int> {
 protected:
  // These return the moved key groups, as a multiple of one node's share in the larger cluster.
  double AddNode() { return ChangeMap(map_.entries(), map_.node_count() + 1); }

  double RemoveNode(int removed_index) {
    std::vector<KeyGroupMap::Entry> entries = map_.entries();
    for (auto& [range, node_index] : entries) {
      node_index = node_index == removed_index ? kLostNode : node_index - (node_index > removed_index);
    }
    return ChangeMap(entries, map_.node_count() - 1);
  }

  double ChangeMap(const std::vector<KeyGroupMap::Entry>& entries, int node_count) {
    const KeyGroupMap map = PlaceKeyGroups(entries, std::vector(node_count, 1.0));
    EXPECT_EQ(map.node_count(), node_count);
    for (int node = 0; node < node_count; ++node) EXPECT_NEAR(GetOwnedShare(map, node) * node_count, 1, 0.08);
    EXPECT_EQ(PlaceKeyGroups(map.entries(), std::vector(node_count, 1.0)).entries(), map.entries());
    double moved_count = 0;
    for (const auto& [range, node_index] : entries) {
      for (uint32_t group = range.begin; group < range.end; ++group) moved_count += map.FindOwner(group) != node_index;
    }
    return moved_count / kKeyGroupCount * std::max(node_count, std::exchange(map_, map).node_count());
  }

  KeyGroupMap map_ = PlaceKeyGroups({}, std::vector(GetParam(), 1.0));
};

TEST_P(KeyGroupPlacementTest, StartsWithOneRangeForEachNodeInTheirOrder) {
  ASSERT_EQ(map_.entries().size(), GetParam());
  for (int node = 0; node < GetParam(); ++node) EXPECT_EQ(map_.entries()[node].node_index, node);
}

TEST_P(KeyGroupPlacementTest, MovesOneShareForALostOrAddedNode) {
  EXPECT_NEAR(RemoveNode(GetParam() / 2), 1, 0.02);
  EXPECT_NEAR(AddNode(), 1, 0.08);
  if (GetParam() <= 17) EXPECT_LE(map_.entries().size(), GetParam() + 1);
  EXPECT_NEAR(AddNode(), 1, 0.08);
}

TEST_P(KeyGroupPlacementTest, BoundsRangesAndMovesThroughRandomChanges) {
  constexpr int kChangeCount = 200;
  std::mt19937 random(GetParam());
  double moved_shares = 0;
  for (int count = 0; count < kChangeCount; ++count) {
    const int node_count = map_.node_count();
    const bool adds_node = node_count == 1 || node_count + static_cast<int>(random() % 6) < GetParam() + 3;
    moved_shares += adds_node ? AddNode() : RemoveNode(static_cast<int>(random() % node_count));
    ASSERT_LE(map_.entries().size(), 4 * map_.node_count());
  }
  EXPECT_LT(moved_shares / kChangeCount, 1.5);
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, KeyGroupPlacementTest, testing::Values(2, 3, 5, 16, 48, 1000));

TEST(WeightedPlacementTest, GivesEveryNodeKeyGroups) {
  std::vector<double> node_weights(1000, 1e-3);
  node_weights[500] = 1e6;
  for (const std::vector<KeyGroupMap::Entry>& previous : {{}, KeyGroupMap(900).entries()}) {
    const KeyGroupMap map = PlaceKeyGroups(previous, node_weights);
    EXPECT_EQ(map.node_count(), 1000);
    EXPECT_GT(GetOwnedShare(map, 500) * kKeyGroupCount, kKeyGroupCount - 1010);
  }
}

}  // namespace
}  // namespace lockstep
