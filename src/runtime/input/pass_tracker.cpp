#include "runtime/input/pass_tracker.h"

#include <algorithm>

#include "types/calendar.h"

namespace lockstep {
namespace {

using std::chrono::milliseconds;

// A table that keeps receiving records is passed only if its clock is this far behind, because each pass is an
// override.
constexpr int64_t kMinClockLagMs = 5000;
// Covers the age of a confirmation, and the epochs between it and a pass.
constexpr Duration kConfirmationMargin = std::chrono::seconds(3);
// An older confirmation allows no pass. Epochs are far shorter.
constexpr Duration kClockRetention = std::chrono::minutes(10);

}  // namespace

// A raise moves a clock to the end of a tick, so a longer tick must wait longer to keep the same margin.
Duration GetSettlingDelay(const WatermarkOptions& options) {
  const int64_t extra_delay_ms = std::max<int64_t>(options.tick_interval_ms - WatermarkOptions{}.tick_interval_ms, 0);
  return milliseconds(std::max(options.max_append_delay_ms + extra_delay_ms, options.tick_interval_ms));
}

// A pass waits one delay for the steps of a confirmation to end, and needs the clocks of one delay before it.
Duration GetOldestClockAge(const PhysicalPlan& plan, int group_id) {
  Duration max_delay{};
  for (const PhysicalNode& node : plan.nodes) {
    const auto* step = std::get_if<SourceStep>(&node.step);
    if (step == nullptr || plan.pipelines[step->pipeline_index].group_id != group_id) continue;
    const Source& source = *plan.connectors.sources.at(step->table->table_index);
    max_delay = std::max(max_delay, GetSettlingDelay(source.GetWatermarkOptions()));
  }
  return 2 * max_delay + kConfirmationMargin;
}

void PassTracker::AddTable(const PhysicalPlan& plan, int pipeline_index, const Source& source) {
  tables_[pipeline_index] = {source.GetWatermarkOptions(), !source.HasDeterministicOutliers()};
  tick_interval_ms_ = source.GetWatermarkOptions().tick_interval_ms;
  oldest_clock_age_ = GetOldestClockAge(plan, plan.pipelines[pipeline_index].group_id);
}

void PassTracker::RecordReport(const EpochReport& report, Duration plan_time, Duration now) {
  if (tables_.size() < 2) return;
  wall_time_offset_ = milliseconds(report.ComputeMedianWallTimeMs() - report.ComputeMedianSpreadMs()) - now;
  for (auto& [pipeline_index, table] : tables_) {
    const PipelineReport& pipeline = report.pipelines[pipeline_index];
    table.latest_clock = std::max(table.latest_clock, pipeline.clocks.latest);
    if (!table.can_gain_records) continue;
    RecordClocks(table, pipeline.clocks, now);
    // A table that has ended needs no pass, since all its records are buffered.
    if (pipeline.caught_up_age == Duration::min() || pipeline.caught_up_age == Duration::max()) continue;
    const Confirmation confirmation{plan_time - pipeline.caught_up_age, GetStepAfter(table.latest_clock)};
    std::deque<Confirmation>& confirmations = table.confirmations;
    if (!confirmations.empty() && confirmation.time <= confirmations.back().time) continue;
    if (!confirmations.empty() && confirmation.end_step == confirmations.back().end_step) confirmations.pop_back();
    confirmations.push_back(confirmation);
  }
}

// Each node made its report before `now`, so the records were readable no later than these times.
void PassTracker::RecordClocks(Table& table, const TableClocks& clocks, Duration now) const {
  const auto record_clock = [&](Duration age, int64_t clock) {
    if (clock != TableClocks::kNoClock)
      table.clocks.RecordClock(now - age, FloorDivide(clock, tick_interval_ms_) * tick_interval_ms_);
  };
  record_clock(Duration{}, clocks.latest);
  Duration age = GetSettlingDelay(table.options);
  for (const int64_t clock : clocks.settled) {
    record_clock(age, clock);
    age += TableClocks::kSampleInterval;
  }
  record_clock(oldest_clock_age_, clocks.oldest);
  table.clocks.DiscardClocksBefore(now - oldest_clock_age_ - kClockRetention);
}

int64_t PassTracker::FindDelayedStep(int pipeline_index, const OrderKey& applied_cut, const OrderKey& cut,
                                     bool is_idle) {
  Table& table = tables_.at(pipeline_index);
  std::deque<Confirmation>& confirmations = table.confirmations;
  while (confirmations.size() > 1 && confirmations[1].end_step <= applied_cut.rank) confirmations.pop_front();
  const auto next = std::ranges::upper_bound(confirmations, cut.rank, {}, &Confirmation::end_step);
  if (next == confirmations.begin()) return kMinWatermark;

  int64_t clock = TableClocks::kNoClock;
  for (const auto& [other_index, other] : tables_) {
    if (other_index == pipeline_index) continue;
    Duration delay = GetSettlingDelay(table.options);
    if (is_idle && table.options.passes_idle_partitions) delay = std::min(delay, GetSettlingDelay(other.options));
    clock = std::max(clock, FindClockAt(other, std::prev(next)->time - delay));
  }
  const bool is_drained = cut.rank >= GetStepAfter(table.latest_clock);
  return is_drained || table.latest_clock + kMinClockLagMs < clock ? GetStepAfter(clock) : kMinWatermark;
}

// The clock of a file is no time of arrival, and can lie in the future.
int64_t PassTracker::FindClockAt(const Table& table, Duration time) const {
  if (table.can_gain_records) return table.clocks.GetClockAt(time);
  return std::min<int64_t>(table.latest_clock, (time + wall_time_offset_) / milliseconds(1));
}

int64_t PassTracker::GetStepAfter(int64_t clock) const {
  return clock == TableClocks::kNoClock ? kMinWatermark : MakeStep(FloorDivide(clock, tick_interval_ms_) + 1);
}

}  // namespace lockstep
