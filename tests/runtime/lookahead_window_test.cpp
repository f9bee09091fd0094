#include "runtime/input/lookahead_window.h"

#include <gtest/gtest.h>

#include <vector>

#include "types/calendar.h"
#include "types/order_key.h"

namespace lockstep {
namespace {

constexpr int64_t kThresholdMs = 5000;
constexpr int64_t kRaised = 2 * kMillisPerHour;
constexpr int64_t kLookahead = LookaheadWindow::kLookaheadRowCount;

// Classifies a jump from 0 to kRaised. Each run is a row count and the event time of those rows.
Classification ClassifyJump(const std::vector<std::pair<int64_t, int64_t>>& runs, bool is_finished = false) {
  const OutlierCandidate candidate{.row_number = 1, .watermark_before = 0, .proposed_watermark = kRaised};
  LookaheadWindow window(candidate, kThresholdMs);
  for (const auto& [row_count, event_time] : runs) window.AddRows(std::vector(row_count, RowTimes{0, event_time}));
  if (is_finished) window.MarkFinished();
  return window.Classify(candidate);
}

TEST(LookaheadWindowTest, NeedsEightOfSixteenEventTimesBehindTheThreshold) {
  EXPECT_EQ(ClassifyJump({{8, kRaised - kThresholdMs - 1}}, true), Classification::kOutlier);
  EXPECT_EQ(ClassifyJump({{16, kRaised - kThresholdMs}}), Classification::kNeedsMoreRows);
  EXPECT_EQ(ClassifyJump({{7, 0}}), Classification::kNeedsMoreRows);
  EXPECT_EQ(ClassifyJump({{7, 0}, {8, kRaised}, {1, 0}}), Classification::kOutlier);
  EXPECT_EQ(ClassifyJump({{7, 0}, {9, kRaised}, {7, 0}}, true), Classification::kAccepted);
  EXPECT_EQ(ClassifyJump({{7, 0}, {9, kMinWatermark}}, true), Classification::kAccepted);
}

TEST(LookaheadWindowTest, CountsOnlyRunsThatEndWithinTheLookahead) {
  EXPECT_EQ(ClassifyJump({{kLookahead - 8, kRaised}, {8, 0}}), Classification::kOutlier);
  EXPECT_EQ(ClassifyJump({{kLookahead - 7, kRaised}, {8, 0}}), Classification::kAccepted);
}

TEST(LookaheadWindowTest, NeedsAnHourAtTheEndOfAPartition) {
  EXPECT_EQ(ClassifyJump({{1, 0}}, true), Classification::kOutlier);
  EXPECT_EQ(ClassifyJump({{1, 0}, {1, kMillisPerHour}}, true), Classification::kAccepted);
  EXPECT_EQ(ClassifyJump({}, true), Classification::kAccepted);
}

TEST(LookaheadWindowTest, IgnoresRunsBeforeALaterCandidate) {
  LookaheadWindow window({.row_number = 1, .proposed_watermark = kRaised}, kThresholdMs);
  window.AddRows(std::vector(8, RowTimes{0, 0}));
  window.AddRows(std::vector(2, RowTimes{kRaised, kRaised}));
  EXPECT_EQ(window.Classify({.row_number = 10, .proposed_watermark = kRaised}), Classification::kNeedsMoreRows);
}

}  // namespace
}  // namespace lockstep
