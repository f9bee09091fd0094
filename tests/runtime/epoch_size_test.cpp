#include <gtest/gtest.h>

#include "engine_cluster.h"

namespace lockstep {
namespace {

// Each epoch takes a round trip through the cluster.
TEST(EpochSizeTest, TinyMemoryLimitLeavesSeveralRowsInAnEpoch) {
  EngineOptions options;
  options.memory_limit = 1 << 10;
  EngineCluster cluster(R"(
CREATE TABLE bid (bidder_id BIGINT, event_time TIMESTAMP(3), WATERMARK FOR event_time AS event_time - INTERVAL '4' SECOND)
WITH ('connector' = 'vireo-generator', 'scale' = '0.0001', 'duration' = '10 s', 'partitions' = '4');
CREATE TABLE results (bidder_id BIGINT) WITH ('connector' = 'blackhole');
INSERT INTO results SELECT LAST_VALUE(bidder_id) FROM TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '1' HOUR)
GROUP BY window_start, window_end)",
                        /*node_count=*/1, options, {});
  cluster.RunUntil([&] { return cluster.has_ended(); });
  const EngineMetrics metrics = cluster.GetEngine(0).GetMetrics();
  EXPECT_GT(metrics.input_row_count, 3 * metrics.epoch_count);
}

}  // namespace
}  // namespace lockstep
