#include "runtime/input/ambiguous_backlog.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

using namespace std::chrono_literals;

std::shared_ptr<Column> MakeSingleValueColumn(int64_t value) {
  auto column = std::make_shared<Column>(DataType{TypeKind::kBigInt}, 1);
  column->mutable_data<int64_t>()[0] = value;
  return column;
}

// Returns whether a straggler with the timestamp 10 s is reported when it is read at 15 s.
bool IsReported(Duration readable_time, bool precedes_first_read = false) {
  DecodedChunk chunk{.watermarks = MakeSingleValueColumn(0),
                     .min_watermark = 0,
                     .timestamps = {10'000},
                     .has_producer_timestamps = true,
                     .arrival = {.time = 15s,
                                 .wall_time_ms = 15'000,
                                 .readable_time = readable_time,
                                 .is_backlog = true,
                                 .precedes_first_read = precedes_first_read}};
  chunk.rows.row_count = 1;
  chunk.rows.order.positions = MakeSingleValueColumn(0);
  TableScanState table{.makes_timing_decisions = true};
  AmbiguousBacklogDetector(/*first_position=*/0, /*watermark=*/5000).CheckChunk(chunk, "bids-0", table);
  return table.has_reported_ambiguous_backlog;
}

TEST(AmbiguousBacklogTest, AcceptsARecordThatTheLogHadWithinTheAppendDelay) { EXPECT_FALSE(IsReported(11s)); }

TEST(AmbiguousBacklogTest, ReportsARecordThatMayHaveArrivedAtAnotherTime) {
  EXPECT_TRUE(IsReported(11'001ms));
  EXPECT_TRUE(IsReported(8s));
  EXPECT_TRUE(IsReported(11s, /*precedes_first_read=*/true));
}

}  // namespace
}  // namespace lockstep
