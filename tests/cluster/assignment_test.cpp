#include "cluster/jobs/assignment.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "cluster/transport/view_channel.h"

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
  for (const int node_count : {17, 100, 101, 1000}) {
    const int group_size = ChooseGroupSize(node_count, 17);
    std::vector<int> child_counts(node_count);
    for (int index = 1; index < node_count; ++index) {
      const int parent_index = GetParentIndex(index, group_size);
      EXPECT_TRUE(parent_index == 0 || GetParentIndex(parent_index, group_size) == 0);
      ++child_counts[parent_index];
    }
    EXPECT_LE(std::ranges::max(child_counts), std::ceil(std::sqrt(node_count)));
  }
}

}  // namespace
}  // namespace lockstep
