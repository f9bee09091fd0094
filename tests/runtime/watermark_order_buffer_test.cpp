#include "runtime/input/watermark_order_buffer.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

TEST(WatermarkOrderBufferTest, APartitionEndsAfterItsLastAdvance) {
  WatermarkOrderBuffer buffer({}, {.reports_watermark_changes = true}, {});
  buffer.AdvanceWatermark(1000);
  buffer.MarkFinished();
  TableEpoch epoch;
  buffer.Consume(kLastOrderKey, epoch);
  std::ranges::stable_sort(epoch.watermark_changes, {}, &WatermarkChange::cause);
  ASSERT_EQ(epoch.watermark_changes.size(), 2);
  EXPECT_EQ(epoch.watermark_changes.back().watermark, kMaxWatermark);
}

TEST(PartitionEndTest, AnUnboundedPartitionDoesNotEndBehindItsFrontier) {
  WatermarkOrderBuffer buffer({.position = MakePosition(1), .watermark = 5, .row_count = 1},
                              {.reports_watermark_changes = true}, {});
  const OrderKey frontier = buffer.GetFrontier();
  buffer.MarkFinished();
  TableEpoch epoch;
  buffer.Consume(kLastOrderKey, epoch);
  ASSERT_EQ(epoch.watermark_changes.size(), 1U);
  EXPECT_EQ(epoch.watermark_changes.front().watermark, kMaxWatermark);
  EXPECT_EQ(epoch.watermark_changes.front().cause, frontier);
  EXPECT_EQ(epoch.overrides.size(), 1U);
}

}  // namespace
}  // namespace lockstep
