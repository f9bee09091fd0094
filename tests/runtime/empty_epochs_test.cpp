#include <gtest/gtest.h>

#include "engine_cluster.h"
#include "hang_watchdog.h"

namespace lockstep {
namespace {

// On one node an empty epoch needs no task. Here each one outlasts the epoch interval, so the next is always due.
TEST(EmptyEpochsTest, ReadsRunBetweenEpochsThatAreAlwaysDue) {
  const HangWatchdog watchdog;
  const auto count_output_rows = [](Duration clock_read_duration) {
    EngineCluster cluster(R"(
CREATE TABLE bid (bidder_id BIGINT)
WITH ('connector' = 'vireo-generator', 'scale' = '0.0001', 'duration' = '10 s', 'partitions' = '4');
CREATE TABLE results (bidder_id BIGINT) WITH ('connector' = 'blackhole');
INSERT INTO results SELECT bidder_id FROM bid)",
                          /*node_count=*/1, {}, {});
    cluster.SetClockReadDuration(clock_read_duration);
    cluster.RunUntil([&] { return cluster.has_ended(); });
    return cluster.GetEngine(0).GetMetrics().queries.at(0).output_row_count;
  };
  const uint64_t expected_row_count = count_output_rows({});
  EXPECT_GT(expected_row_count, 1000);
  EXPECT_EQ(count_output_rows(std::chrono::seconds(2)), expected_row_count);
}

}  // namespace
}  // namespace lockstep
