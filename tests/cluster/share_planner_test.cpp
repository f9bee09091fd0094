#include "cluster/balancing/share_planner.h"

#include <gtest/gtest.h>

#include "cluster/balancing/node_count_recommender.h"

namespace lockstep {
namespace {

class SharePlannerTest : public testing::Test {
 protected:
  std::vector<MeasuredNode> nodes_{5, {.share = {0.2, 0.2}}};
  std::vector<Utilization> utilizations_{5, {0.5, 0.25}};
};

TEST_F(SharePlannerTest, HalvesBothSharesOfNodeAtHalfSpeed) {
  nodes_[0].speed = 0.5;
  utilizations_[0] = {1, 0.5};
  const std::vector<NodeShare> factors = PlanFactors(nodes_, utilizations_);
  EXPECT_NEAR(factors[0].key_groups / factors[1].key_groups, 0.5, 0.01);
  EXPECT_NEAR(factors[0].partitions / factors[1].partitions, 0.5, 0.01);
}

TEST_F(SharePlannerTest, MovesOnlyPartitionsAwayFromHotKey) {
  nodes_[0].speed = 0.8;
  utilizations_[0] = {0.75, 0.5};
  const std::vector<NodeShare> factors = PlanFactors(nodes_, utilizations_);
  EXPECT_EQ(factors[0].key_groups, 1);
  EXPECT_NEAR(factors[0].partitions, 0.2, 0.01);
}

TEST_F(SharePlannerTest, IgnoresSpeedThatUtilizationContradicts) {
  nodes_[0].speed = 0.5;
  for (const NodeShare& factors : PlanFactors(nodes_, utilizations_)) {
    EXPECT_EQ(factors.key_groups, 1);
    EXPECT_NEAR(factors.partitions, 1, 0.01);
  }
}

TEST_F(SharePlannerTest, PredictsNoGainFromMovingTheOnlyPartition) {
  for (MeasuredNode& node : nodes_) node.share.partitions = 0;
  nodes_[0].share.partitions = 1;
  utilizations_.assign(5, {0.2, 0.2});
  utilizations_[0].total = 1;
  std::vector<NodeShare> new_shares(5, {0.2, 0});
  new_shares[1].partitions = 1;
  EXPECT_NEAR(PredictGain(nodes_, utilizations_, new_shares), 0, 0.01);
}

class NodeCountRecommenderTest : public testing::Test {
 protected:
  int RecommendAfter(int seconds, float utilization, uint64_t state_percent = 0) {
    proto::NodeLoad load;
    load.set_utilization(utilization);
    load.set_state_bytes(state_percent);
    load.set_state_capacity_bytes(100);
    for (int count = 0; count < seconds; ++count) recommender_.AddSample(std::vector(10, load));
    return recommender_.RecommendNodeCount(jobs_);
  }

  NodeCountRecommender recommender_{10};
  std::vector<JobStatus> jobs_{{.has_attempt = true}};
};

TEST_F(NodeCountRecommenderTest, ScalesUpAfterOneMinuteAndDownAfterFive) {
  EXPECT_EQ(RecommendAfter(59, 1), 10);
  EXPECT_EQ(RecommendAfter(1, 1), 19);
  EXPECT_EQ(RecommendAfter(300, 0.65), 10);
  EXPECT_EQ(RecommendAfter(300, 0.45), 10);
  EXPECT_EQ(RecommendAfter(240, 0.1), 10);
  EXPECT_EQ(RecommendAfter(60, 0.1), 2);
}

TEST_F(NodeCountRecommenderTest, KeepsNodesForStateAndDuringOutage) {
  EXPECT_EQ(RecommendAfter(300, 0, 40), 6);
  EXPECT_EQ(RecommendAfter(300, 0, 1000), 10);
  EXPECT_EQ(RecommendAfter(300, 0), 1);
  jobs_[0].metrics.set_is_output_blocked(true);
  EXPECT_EQ(RecommendAfter(300, 0), 10);
}

}  // namespace
}  // namespace lockstep
