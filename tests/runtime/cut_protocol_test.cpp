// Scenario S12: agreeing on a cut costs the same messages and the same time for any number of partitions.
#include <gtest/gtest.h>

#include <cmath>
#include <map>

#include "runtime/engine.h"
#include "runtime/epoch_messages.h"
#include "runtime/exchange/key_group_splitter.h"
#include "sql/compile_job.h"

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

// Only delays take time.
class VirtualTimeEnvironment final : public Environment {
 public:
  Duration GetMonotonicTime() const override { return now_; }
  int64_t GetWallTimeMs() const override { return 0; }
  void PostCompute(Task task) override { PostDelayed({}, std::move(task)); }
  void PostBlocking(Task task) override { PostDelayed({}, std::move(task)); }
  void PostDelayed(Duration delay, Task task) override { tasks_.emplace(now_ + delay, std::move(task)); }
  void Sleep(Duration /*duration*/) override {}
  Duration GetComputeTime() const override { return {}; }
  double MeasureSpeed(Duration /*duration*/) override { return 1; }

  // Returns false if there is none.
  bool RunNextTask() {
    if (tasks_.empty()) return false;
    const auto entry = tasks_.extract(tasks_.begin());
    now_ = entry.key();
    entry.mapped()();
    return true;
  }

 private:
  Duration now_{};
  std::multimap<Duration, Task> tasks_;
};

// Of the first kEpochCount reports that a node sends, and of as many plans to each node.
struct ControlCost {
  size_t frame_count = 0;
  size_t byte_count = 0;
  size_t max_peer_count = 0;   // Of one node.
  Duration max_cut_latency{};  // From the last report until the last node has the plan.
};

class EngineCluster {
 public:
  EngineCluster(int node_count, int partition_count) : hosts_(node_count) {
    LogicalPlan logical_plan = CompileJob(fmt::format(kJob, partition_count));
    JobConnectors connectors = CreateConnectors(logical_plan, ".");
    const std::vector<PartitionInfo> partitions = connectors.sources.at(0)->ListPartitions({});
    const auto plan = std::make_shared<PhysicalPlan>(CreatePhysicalPlan(std::move(logical_plan), connectors, {}));
    for (int node = 0; node < node_count; ++node) {
      Assignment assignment{DivideKeyGroups({}, node_count)};
      for (int index = 0; index < partition_count; ++index) {
        const int owner = index % node_count;
        assignment.partitions[0].push_back({owner == node ? partitions[index] : PartitionInfo{}, owner});
      }
      hosts_[node].cluster = this;
      hosts_[node].node_index = node;
      const EngineOptions options{.node_index = node, .batch_size = 2};
      engines_.push_back(StartEngine(plan, std::move(assignment), {}, options, environment_, hosts_[node]));
    }
  }

  ~EngineCluster() {
    for (const auto& engine : engines_) engine->Stop([] {});
    while (environment_.RunNextTask()) {
    }
  }

  ControlCost MeasureControlCost() {
    const size_t expected_plan_count = kEpochCount * (engines_.size() - 1);
    while (plan_count_ < expected_plan_count && environment_.RunNextTask()) {
    }
    EXPECT_EQ(plan_count_, expected_plan_count);
    for (const Host& host : hosts_) cost_.max_peer_count = std::max(cost_.max_peer_count, host.sent_counts.size());
    for (size_t epoch = 0; epoch < kEpochCount; ++epoch) {
      cost_.max_cut_latency = std::max(cost_.max_cut_latency, plan_times_[epoch] - report_times_[epoch]);
    }
    return cost_;
  }

 private:
  struct Host final : EngineHost {
    void SendFrame(int target_node, std::string frame) override {
      cluster->SendFrame(*this, target_node, std::move(frame));
    }
    void StageOutput(OutputSegment /*segment*/) override {}
    void SaveSnapshot(NodeSnapshot /*snapshot*/) override {}
    void ReportFailure(std::exception_ptr /*error*/) override { ADD_FAILURE() << "node " << node_index << " failed"; }
    void ReportEndOfInput() override {}

    EngineCluster* cluster = nullptr;
    int node_index = 0;
    std::map<int, size_t> sent_counts;  // Of reports and plans, by target node.
  };

  void SendFrame(Host& host, int target_node, std::string frame) {
    if (const auto kind = ByteReader(frame).Read<FrameKind>(); kind == FrameKind::kReport || kind == FrameKind::kPlan) {
      if (const size_t epoch = host.sent_counts[target_node]++; epoch < kEpochCount) RecordFrame(kind, epoch, frame);
    }
    environment_.PostDelayed(kNetworkLatency,
                             [this, source_node = host.node_index, target_node, frame = std::move(frame)] {
                               engines_[target_node]->ReceiveFrame(source_node, frame);
                             });
  }

  void RecordFrame(FrameKind kind, size_t epoch, std::string_view frame) {
    ++cost_.frame_count;
    cost_.byte_count += frame.size();
    if (kind == FrameKind::kReport) {
      report_times_[epoch] = environment_.GetMonotonicTime();
    } else {
      plan_times_[epoch] = environment_.GetMonotonicTime() + kNetworkLatency;
      ++plan_count_;
    }
  }

  VirtualTimeEnvironment environment_;
  std::vector<Host> hosts_;
  std::vector<std::shared_ptr<Engine>> engines_;
  ControlCost cost_;
  size_t plan_count_ = 0;
  std::array<Duration, kEpochCount> report_times_{};
  std::array<Duration, kEpochCount> plan_times_{};
};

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
    const ControlCost cost = EngineCluster(node_count, partition_count).MeasureControlCost();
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
