#include "runtime/input/outlier_evidence.h"

#include <gtest/gtest.h>

#include <vector>

#include "types/calendar.h"
#include "types/order_key.h"

namespace lockstep {
namespace {

constexpr int64_t kThresholdMs = 5000;
constexpr int64_t kRaised = 2 * kMillisPerHour;
constexpr int64_t kLookahead = OutlierEvidence::kLookaheadRowCount;

// Judges a jump from 0 to kRaised. Each run is a row count and the watermark that those rows propose.
Verdict JudgeJump(const std::vector<std::pair<int64_t, int64_t>>& runs, bool is_finished = false) {
  const Suspect suspect{.row_number = 1, .watermark_before = 0, .proposed_watermark = kRaised};
  OutlierEvidence evidence(suspect, kThresholdMs);
  for (const auto& [row_count, proposal] : runs) evidence.AddRows(std::vector<int64_t>(row_count, proposal));
  if (is_finished) evidence.MarkFinished();
  return evidence.Judge(suspect);
}

TEST(OutlierEvidenceTest, NeedsEightConsecutiveRowsBehindTheThreshold) {
  EXPECT_EQ(JudgeJump({{8, kRaised - kThresholdMs - 1}}), Verdict::kOutlier);
  EXPECT_EQ(JudgeJump({{8, kRaised - kThresholdMs}}), Verdict::kUnopposed);
  EXPECT_EQ(JudgeJump({{7, 0}}), Verdict::kContested);
  EXPECT_EQ(JudgeJump({{7, 0}, {1, kRaised}, {7, 0}}), Verdict::kContested);
  EXPECT_EQ(JudgeJump({{7, 0}, {1, kMinWatermark}, {7, 0}}), Verdict::kContested);
}

TEST(OutlierEvidenceTest, CountsOnlyRunsThatEndWithinTheLookahead) {
  EXPECT_EQ(JudgeJump({{kLookahead - 8, kRaised}, {8, 0}}), Verdict::kOutlier);
  EXPECT_EQ(JudgeJump({{kLookahead - 7, kRaised}, {8, 0}}), Verdict::kAccepted);
}

TEST(OutlierEvidenceTest, NeedsAnHourAtTheEndOfAPartition) {
  EXPECT_EQ(JudgeJump({{1, 0}}, true), Verdict::kOutlier);
  EXPECT_EQ(JudgeJump({{1, 0}, {1, kMillisPerHour}}, true), Verdict::kAccepted);
  EXPECT_EQ(JudgeJump({}, true), Verdict::kAccepted);
}

TEST(OutlierEvidenceTest, IgnoresRunsBeforeALaterSuspect) {
  OutlierEvidence evidence({.row_number = 1, .proposed_watermark = kRaised}, kThresholdMs);
  evidence.AddRows(std::vector<int64_t>(8, 0));
  evidence.AddRows(std::vector<int64_t>(2, kRaised));
  EXPECT_EQ(evidence.Judge({.row_number = 10, .proposed_watermark = kRaised}), Verdict::kUnopposed);
}

}  // namespace
}  // namespace lockstep
