#include "cluster/jobs/assignment.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "runtime/exchange/node_groups.h"

namespace lockstep {
namespace {

TEST(AssignmentTest, BalancesSkewedPartitionsByNodeWeight) {
  std::vector<double> partition_weights(256);
  for (size_t index = 0; index < partition_weights.size(); ++index) partition_weights[index] = 1.0 / (index + 1);
  const std::vector<double> node_weights = {1, 2, 1};
  std::vector<double> node_loads(node_weights.size());
  const std::vector<uint32_t> node_indexes = AssignPartitions(partition_weights, node_weights, node_loads);

  std::vector<double> loads(node_weights.size());
  for (size_t index = 0; index < node_indexes.size(); ++index) loads[node_indexes[index]] += partition_weights[index];
  EXPECT_NEAR(loads[1] / loads[0], 2, 0.02);
  EXPECT_NEAR(loads[2] / loads[0], 1, 0.01);
}

TEST(AssignmentTest, GivesEveryNodeKeyGroups) {
  std::vector<double> node_weights(1000, 1e-3);
  node_weights[500] = 1e6;
  const std::vector<uint32_t> ends = AssignKeyGroups(node_weights);
  EXPECT_GT(ends.front(), 0U);
  EXPECT_EQ(std::ranges::adjacent_find(ends, std::greater_equal()), ends.end());
  EXPECT_EQ(ends.back(), kKeyGroupCount);
  EXPECT_GT(ends[500] - ends[499], kKeyGroupCount - 1010);
}

TEST(ControlTreeTest, HasTwoLevelsAndSquareRootFanOut) {
  for (const int node_count : {17, 30, 100, 101, 106, 107, 1000}) {
    const NodeGroups tree(node_count, NodeGroups::ChooseGroupSize(node_count, 17));
    size_t child_count = 0;
    for (int index = 0; index < node_count; ++index) {
      const std::vector<int> children = tree.ListChildren(index);
      for (const int child : children) EXPECT_EQ(tree.GetParent(child), index);
      EXPECT_TRUE(children.empty() || tree.GetParent(index) <= 0);
      EXPECT_LE(children.size(), 2 * std::sqrt(node_count));
      child_count += children.size();
    }
    EXPECT_EQ(child_count, node_count - 1U);
  }
}

}  // namespace
}  // namespace lockstep
