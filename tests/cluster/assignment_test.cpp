#include "cluster/jobs/assignment.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "cluster/jobs/key_group_placement.h"
#include "runtime/exchange/node_groups.h"

namespace lockstep {
namespace {

TEST(AssignmentTest, BalancesSkewedPartitionsByNodeWeight) {
  std::vector<double> partition_weights(256);
  for (size_t index = 0; index < partition_weights.size(); ++index) partition_weights[index] = 1.0 / (index + 1);
  const std::vector<double> node_weights = {1, 2, 1};
  std::vector<double> node_loads(node_weights.size());
  const std::vector<uint32_t> node_indexes = AssignPartitions(partition_weights, {}, node_weights, node_loads);

  std::vector<double> loads(node_weights.size());
  for (size_t index = 0; index < node_indexes.size(); ++index) loads[node_indexes[index]] += partition_weights[index];
  EXPECT_NEAR(loads[1] / loads[0], 2, 0.02);
  EXPECT_NEAR(loads[2] / loads[0], 1, 0.01);
}

TEST(AssignmentTest, MovesOnlyThePartitionsOfALostNodeAndThoseForANewOne) {
  std::vector<double> partition_weights(256);
  for (size_t index = 0; index < partition_weights.size(); ++index) partition_weights[index] = 1.0 / (index + 10);
  const auto assign_partitions = [&](const std::vector<int>& previous_nodes, size_t node_count) {
    std::vector<double> loads(node_count);
    const auto nodes = AssignPartitions(partition_weights, previous_nodes, std::vector(node_count, 1.0), loads);
    EXPECT_LT(std::ranges::max(loads) * node_count, 1.04 * std::reduce(loads.begin(), loads.end()));
    return std::vector<int>(nodes.begin(), nodes.end());
  };
  std::vector<int> first_nodes = assign_partitions({}, 5);
  EXPECT_EQ(assign_partitions(first_nodes, 5), first_nodes);
  std::ranges::replace(first_nodes, 4, kLostNode);
  const std::vector<int> second_nodes = assign_partitions(first_nodes, 4);
  const std::vector<int> third_nodes = assign_partitions(second_nodes, 5);
  for (size_t index = 0; index < partition_weights.size(); ++index) {
    EXPECT_TRUE(second_nodes[index] == first_nodes[index] || first_nodes[index] == kLostNode) << index;
    EXPECT_TRUE(third_nodes[index] == second_nodes[index] || third_nodes[index] == 4) << index;
  }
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
