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

}  // namespace
}  // namespace lockstep
