#include <gtest/gtest.h>

#include "engine_cluster.h"
#include "runtime/epoch_messages.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

constexpr size_t kTinyMemoryLimit = 1 << 10;
constexpr size_t kMaxEpochCount = 5000;

struct JobResult {
  uint64_t row_count = 0;
  size_t epoch_count = 0;
};

// Runs `query`, which has one DOUBLE column, on a grid of 4 nodes.
JobResult RunQuery(const std::string& query, size_t memory_limit) {
  constexpr int kNodeCount = 4;
  const std::string sql = R"(
CREATE TABLE bid (bidder_id BIGINT, fraud_score DOUBLE, event_time TIMESTAMP(3),
                  WATERMARK FOR event_time AS event_time - INTERVAL '4' SECOND)
WITH ('connector' = 'vireo-generator', 'scale' = '0.0001', 'duration' = '60 s', 'partitions' = '4');
CREATE TABLE results (result_value DOUBLE) WITH ('connector' = 'blackhole');
CREATE VIEW hopping AS
SELECT * FROM TABLE(HOP(TABLE bid, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '50' SECOND));
INSERT INTO results )" + query;
  EngineOptions options{.memory_limit = memory_limit};
  options.grid_min_node_count = kNodeCount;
  JobResult result;
  std::optional<EngineCluster> cluster;
  cluster.emplace(sql, kNodeCount, options, [&](int source_node, int target_node, std::string frame) {
    result.epoch_count += target_node == 1 && ByteReader(frame).Read<FrameKind>() == FrameKind::kPlan;
    cluster->DeliverFrame(1ms, source_node, target_node, std::move(frame));
  });
  cluster->RunUntil([&] { return cluster->has_ended() || result.epoch_count == kMaxEpochCount; });
  EXPECT_TRUE(cluster->has_ended()) << "after " << result.epoch_count << " epochs";
  for (int node = 0; node < kNodeCount; ++node)
    result.row_count += cluster->GetEngine(node).GetMetrics().queries.at(0).output_row_count;
  return result;
}

void ExpectAllHopWindows(const std::string& aggregate) {
  const std::string query = "SELECT " + aggregate + " FROM hopping GROUP BY window_start, window_end";
  const uint64_t expected_row_count = RunQuery(query, size_t{1} << 30).row_count;
  EXPECT_GT(expected_row_count, 100);
  EXPECT_EQ(RunQuery(query, kTinyMemoryLimit).row_count, expected_row_count);
}

// A window has more slices than one step merges, and the state that circulates has no partly merged window.
TEST(SmallMemoryTest, HopWindowsFinishOnARing) { ExpectAllHopWindows("SUM(fraud_score)"); }

// Spilling the sets discards a partly merged window too.
TEST(SmallMemoryTest, HopWindowsFinishWhileDistinctSetsSpill) {
  ExpectAllHopWindows("SUM(fraud_score) + COUNT(DISTINCT bidder_id)");
}

TEST(SmallMemoryTest, AnEpochHasManyRows) {
  const JobResult result =
      RunQuery("SELECT SUM(fraud_score) OVER (PARTITION BY bidder_id ORDER BY event_time) FROM bid", kTinyMemoryLimit);
  EXPECT_LT(result.epoch_count * 2, result.row_count);
}

}  // namespace
}  // namespace lockstep
