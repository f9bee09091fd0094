// Scenario S12: agreeing on a cut costs the same messages and the same time for any number of partitions.
#include <gtest/gtest.h>

#include <cmath>
#include <map>

#include "engine_cluster.h"
#include "runtime/epoch_messages.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

constexpr Duration kNetworkLatency = 1ms;
constexpr size_t kEpochCount = 4;

constexpr std::string_view kJob = R"(
CREATE TABLE bid (bidder_id BIGINT, event_time TIMESTAMP(3), WATERMARK FOR event_time AS event_time - INTERVAL '4' SECOND)
WITH ('connector' = 'vireo-generator', 'scale' = '0.001', 'duration' = '20 s', 'partitions' = '{}');
CREATE TABLE counts (bidder_id BIGINT, bid_count BIGINT) WITH ('connector' = 'blackhole');
INSERT INTO counts SELECT bidder_id, COUNT(*) FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '1' SECOND))
GROUP BY window_start, window_end, bidder_id;)";

// Of the first kEpochCount reports that a node sends, and of as many plans to each node.
struct ControlCost {
  size_t frame_count = 0;
  size_t byte_count = 0;
  size_t max_peer_count = 0;   // Of one node.
  Duration max_cut_latency{};  // From the last report until the last node has the plan.
};

ControlCost MeasureControlCost(int node_count, int partition_count) {
  ControlCost cost;
  std::vector<std::map<int, size_t>> sent_counts(node_count);  // Of reports and plans, by source and target node.
  size_t plan_count = 0;
  std::array<Duration, kEpochCount> report_times{};
  std::array<Duration, kEpochCount> plan_times{};
  EngineCluster cluster(fmt::format(kJob, partition_count), node_count, {.batch_size = 2},
                        [&](int source_node, int target_node, const std::string& frame) {
                          cluster.DeliverFrame(kNetworkLatency, source_node, target_node, frame);
                          const auto kind = ByteReader(frame).Read<FrameKind>();
                          if (kind != FrameKind::kReport && kind != FrameKind::kPlan) return;
                          const size_t epoch = sent_counts[source_node][target_node]++;
                          if (epoch >= kEpochCount) return;
                          ++cost.frame_count;
                          cost.byte_count += frame.size();
                          if (kind == FrameKind::kReport) {
                            report_times[epoch] = cluster.GetTime();
                          } else {
                            plan_times[epoch] = cluster.GetTime() + kNetworkLatency;
                            ++plan_count;
                          }
                        });
  const size_t expected_plan_count = kEpochCount * (node_count - 1);
  cluster.RunUntil([&] { return plan_count >= expected_plan_count; });
  EXPECT_EQ(plan_count, expected_plan_count);
  for (const auto& counts : sent_counts) cost.max_peer_count = std::max(cost.max_peer_count, counts.size());
  for (size_t epoch = 0; epoch < kEpochCount; ++epoch) {
    cost.max_cut_latency = std::max(cost.max_cut_latency, plan_times[epoch] - report_times[epoch]);
  }
  return cost;
}

TEST(EpochReportTest, MedianWallTimeIgnoresOneWrongClock) {
  for (const auto& [wrong_time_ms, expected_time_ms] : {std::pair{40'000, 100'000}, std::pair{160'000, 100'010}}) {
    const std::string frame = EpochReport{.wall_times_ms = {wrong_time_ms, 100'010}}.Serialize();
    ByteReader reader(frame);
    ASSERT_EQ(reader.Read<FrameKind>(), FrameKind::kReport);
    EpochReport report{.wall_times_ms = {100'000}};
    report.Merge(EpochReport::Parse(reader, 0));
    EXPECT_EQ(report.ComputeMedianWallTimeMs(), expected_time_ms);
  }
}

// The parameter is the node count.
class CutProtocolTest : public testing::TestWithParam<int> {};

TEST_P(CutProtocolTest, CostsTheSameForSixteenTimesThePartitions) {
  const int node_count = GetParam();
  for (const int partition_count : {256, 4096}) {
    SCOPED_TRACE(fmt::format("{} partitions", partition_count));
    const ControlCost cost = MeasureControlCost(node_count, partition_count);
    fmt::print("{} nodes, {} partitions: {} frames and {} bytes per cut, {} peers, {} ms\n", node_count,
               partition_count, cost.frame_count / kEpochCount, cost.byte_count / kEpochCount, cost.max_peer_count,
               cost.max_cut_latency / 1ms);
    EXPECT_EQ(cost.frame_count, 2 * kEpochCount * (node_count - 1));
    EXPECT_LE(cost.byte_count, 64 * cost.frame_count);
    EXPECT_LE(cost.max_peer_count, 3 * std::sqrt(node_count));
    EXPECT_LE(cost.max_cut_latency, 3 * kNetworkLatency);
  }
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, CutProtocolTest, testing::Values(4, 100, 1000));

}  // namespace
}  // namespace lockstep
