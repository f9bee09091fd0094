#include <gtest/gtest.h>

#include "runtime/epoch_messages.h"
#include "runtime/input/clock_history.h"

namespace lockstep {
namespace {

using std::chrono::milliseconds;

// Each element of `watermarks` is a step with rows and the node's watermark after it.
EpochReport MakeStepReport(int64_t max_step, const std::vector<std::pair<int64_t, int64_t>>& watermarks) {
  EpochReport report{{{.max_cut = {max_step}}}};
  for (const auto& [step, watermark] : watermarks) {
    report.pipelines[0].steps.push_back({step, watermark, watermark, true, true});
  }
  return report;
}

TEST(StepReportTest, MergesWatermarksUpToTheLeastCut) {
  EpochReport report = MakeStepReport(9, {{0, 10}, {2, 30}, {7, 50}, {9, 70}});
  const std::string frame = MakeStepReport(7, {{0, 20}, {5, 60}}).Serialize();
  ByteReader reader(std::string_view(frame).substr(sizeof(FrameKind)));
  report.Merge(EpochReport::Parse(reader, 1));
  std::vector<std::pair<int64_t, int64_t>> watermarks;
  for (const StepSummary& summary : report.pipelines[0].steps)
    watermarks.emplace_back(summary.step, summary.GetWatermark());
  const std::vector<std::pair<int64_t, int64_t>> expected = {{0, 10}, {2, 20}, {5, 30}, {7, 50}};
  EXPECT_EQ(watermarks, expected);
}

TEST(StepReportTest, LowersTheCutInsteadOfListingTooManySteps) {
  std::vector<std::pair<int64_t, int64_t>> watermarks(100000);
  for (int64_t step = 0; step < std::ssize(watermarks); ++step) watermarks[step] = {step, step};
  EpochReport report = MakeStepReport(100000, watermarks);
  report.Merge(MakeStepReport(100000, {{0, 0}}));
  const PipelineReport& pipeline = report.pipelines[0];
  EXPECT_LT(pipeline.steps.size(), watermarks.size());
  EXPECT_EQ(pipeline.max_cut, OrderKey{pipeline.steps.back().step + 1});
  EXPECT_TRUE(report.Has(EpochReport::kHasBacklog));
}

TEST(ClockHistoryTest, AnOlderConfirmationSettlesAnOlderClock) {
  ClockHistory history;
  history.RecordClock(milliseconds(5100), 40);
  history.RecordClock(milliseconds(4900), 20);
  history.RecordClock(milliseconds(4850), 30);
  history.RecordClock(milliseconds(100), 10);
  history.GetClocks(milliseconds(4000), milliseconds(0));
  const TableClocks clocks = history.GetClocks(milliseconds(5000), milliseconds(1000));
  EXPECT_EQ(clocks.oldest, 10);
  EXPECT_EQ(clocks.latest, 40);
  EXPECT_EQ(clocks.GetSettledClock({}), 30);
  EXPECT_EQ(clocks.GetSettledClock(milliseconds(160)), 10);
  EXPECT_EQ(clocks.GetSettledClock(Duration::max()), TableClocks::kNoClock);
}

}  // namespace
}  // namespace lockstep
