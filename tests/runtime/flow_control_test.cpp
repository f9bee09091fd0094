#include <gtest/gtest.h>

#include "engine_cluster.h"
#include "runtime/epoch_messages.h"
#include "runtime/execution/epoch_progress.h"
#include "runtime/execution/flow_limits.h"
#include "runtime/execution/shard_map.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

// The sum sends every row to its key's owner, and the count sends partial aggregates.
const std::string kJob = R"(
CREATE TABLE bid (bidder_id BIGINT, fraud_score DOUBLE, event_time TIMESTAMP(3),
                  WATERMARK FOR event_time AS event_time - INTERVAL '4' SECOND)
WITH ('connector' = 'vireo-generator', 'scale' = '0.002', 'duration' = '30 s', 'partitions' = '9');
CREATE TABLE sums (bidder_id BIGINT, score DOUBLE) WITH ('connector' = 'blackhole');
CREATE TABLE counts (bidder_id BIGINT, bid_count BIGINT) WITH ('connector' = 'blackhole');
CREATE VIEW windowed AS SELECT * FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '5' SECOND));
INSERT INTO sums SELECT bidder_id, SUM(fraud_score) FROM windowed GROUP BY window_start, window_end, bidder_id;
INSERT INTO counts SELECT bidder_id, COUNT(*) FROM windowed GROUP BY window_start, window_end, bidder_id;)";

// The link from node 1 to node 2 carries neither reports nor plans, and can be stalled.
class FlowControlTest : public testing::Test {
 protected:
  static constexpr int kNodeCount = 3;

  void StartCluster(const EngineOptions& options) {
    cluster_.emplace(kJob, kNodeCount, options, [this](int source_node, int target_node, std::string frame) {
      plan_count_ += target_node == 1 && ByteReader(frame).Read<FrameKind>() == FrameKind::kPlan;
      if (is_stalled_ && source_node == 1 && target_node == 2) return stalled_frames_.push_back(std::move(frame));
      cluster_->DeliverFrame(1ms, source_node, target_node, std::move(frame));
    });
  }

  // Returns the number of epochs that start during a long stall.
  size_t CountEpochsDuringStall() {
    cluster_->RunUntil([&] { return plan_count_ == 12; });
    is_stalled_ = true;
    cluster_->RunUntil([&] { return cluster_->GetTime() > 60s; });
    is_stalled_ = false;
    for (std::string& frame : stalled_frames_) cluster_->DeliverFrame({}, 1, 2, std::move(frame));
    return plan_count_ - 12;
  }

  static uint64_t CountOutputRows(EngineCluster& cluster, int node_count) {
    cluster.RunUntil([&] { return cluster.has_ended() || cluster.GetTime() > 1h; });
    EXPECT_TRUE(cluster.has_ended());
    uint64_t row_count = 0;
    for (int node = 0; node < node_count; ++node) {
      for (const QueryMetrics& query : cluster.GetEngine(node).GetMetrics().queries)
        row_count += query.output_row_count;
    }
    return row_count;
  }

  void ExpectOutputOfSingleNode() {
    EngineCluster single_node(kJob, 1, {}, nullptr);
    EXPECT_EQ(CountOutputRows(*cluster_, kNodeCount), CountOutputRows(single_node, 1));
  }

  bool is_stalled_ = false;
  std::vector<std::string> stalled_frames_;
  size_t plan_count_ = 0;
  std::optional<EngineCluster> cluster_;
};

TEST_F(FlowControlTest, SmallEpochsContinueWhileOneLinkStalls) {
  StartCluster({.batch_size = 4});
  const size_t epoch_count = CountEpochsDuringStall();
  EXPECT_GT(epoch_count, FlowLimits::kMaxEpochCount / 2);
  EXPECT_LE(epoch_count, FlowLimits::kMaxEpochCount);
  ExpectOutputOfSingleNode();
}

TEST_F(FlowControlTest, EpochsThatFillTheMemoryBudgetStop) {
  StartCluster({.memory_limit = 1 << 20});
  EXPECT_LE(CountEpochsDuringStall(), FlowLimits::kMaxEpochCount / 2);
  ExpectOutputOfSingleNode();
}

TEST_F(FlowControlTest, ShardsSplitWhileRowsForTheOldOnesAreInFlight) {
  StartCluster({.parallelism = 2, .batch_size = 100, .max_shard_utilization = 0});
  ExpectOutputOfSingleNode();
  cluster_->GetEngine(0).RequestCheckpoint();
  cluster_->RunUntil([&] { return cluster_->snapshot_shard_counts().size() == kNodeCount; });
  // Both keyed operators have grown from one shard to two for each thread.
  EXPECT_EQ(cluster_->snapshot_shard_counts(), std::vector<size_t>(kNodeCount, 8));
}

TEST(EpochProgressTest, AnOperatorWaitsOnlyForItsOwnProducersOnEveryNode) {
  LogicalPlan logical_plan = CompileJob(kJob);
  const JobConnectors connectors = CreateConnectors(logical_plan, ".");
  const Topology topology(KeyGroupMap(2), 0, 17);
  const DataflowGraph graph(std::make_shared<PhysicalPlan>(CreatePhysicalPlan(std::move(logical_plan), connectors, {})),
                            topology);
  const int source_index = graph.source_indexes().at(0);
  const int sum_index = std::ranges::max(graph.GetDependentOperators(source_index), {},
                                         [&](int index) { return graph.GetLayout(index).hop_count; });
  const EpochProgress::Phase exchanged{sum_index, 1};

  EpochProgress progress(graph, topology);
  progress.RecordProgress(exchanged, 70);
  EXPECT_FALSE(progress.TakeCompletePhase());
  progress.FinishProducer(source_index, 90);
  EXPECT_TRUE(progress.TakeCompletePhase() && progress.TakeCompletePhase());  // The sum and the combiner.
  EXPECT_FALSE(progress.TakeCompletePhase());
  progress.RecordProgress(exchanged, 90);
  EXPECT_EQ(progress.TakeCompletePhase(), exchanged);  // The combiner has not finished.
  EXPECT_EQ(progress.GetInputWatermark(sum_index), 70);
  EXPECT_THROW(progress.RecordProgress(exchanged, 90), JobError);
}

TEST(ShardMapTest, RequiresTheShardsOfAllRangesOfANode) {
  const std::vector<KeyGroupMap::Entry> entries = {{{0, 10}, 1}, {{10, 30}, 0}, {{30, kKeyGroupCount}, 1}};
  ShardMap shard_map(Topology(KeyGroupMap(entries), 0, 17), 1);
  const std::vector<KeyGroupRange> ranges = {{0, 4}, {4, 10}, {30, kKeyGroupCount}};
  shard_map.SetShards(0, 1, ranges);
  EXPECT_EQ(shard_map.GetTargets(0).target_nodes, std::vector({1, 1, 0, 1}));
  EXPECT_THROW(shard_map.SetShards(0, 1, std::span(ranges).first(2)), JobError);
}

TEST(ShardMapTest, ReplacesOnlyTheShardsOfOneOperatorOnOneNode) {
  const std::vector<KeyGroupRange> node_ranges = {{0, 10}, {10, 30}, {30, kKeyGroupCount}};
  const std::vector<KeyGroupMap::Entry> entries = {{node_ranges[0], 0}, {node_ranges[1], 1}, {node_ranges[2], 2}};
  ShardMap shard_map(Topology(KeyGroupMap(entries), 0, 17), 2);
  shard_map.SetShards(1, 1, DivideKeyGroups(node_ranges[1], 3));
  shard_map.SetShards(1, 1, DivideKeyGroups(node_ranges[1], 2));
  EXPECT_EQ(shard_map.GetTargets(0).target_ranges, node_ranges);
  EXPECT_EQ(shard_map.GetTargets(1).target_nodes, std::vector({0, 1, 1, 2}));
  EXPECT_EQ(shard_map.GetTargets(1).target_ranges[2], KeyGroupRange(20, 30));
  EXPECT_THROW(shard_map.SetShards(1, 1, DivideKeyGroups({10, 29}, 2)), JobError);
  EXPECT_THROW(shard_map.SetShards(1, 5, node_ranges), JobError);
}

}  // namespace
}  // namespace lockstep
