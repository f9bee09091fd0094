#include "runtime/cut_coordinator.h"

#include <algorithm>
#include <cmath>

namespace lockstep {
namespace {

using std::chrono::milliseconds;

constexpr Duration kMinEpochInterval = milliseconds(10);
constexpr Duration kMaxEpochInterval = milliseconds(150);
constexpr Duration kEpochIntervalPerPeer = milliseconds(20);

}  // namespace

CutCoordinator::CutCoordinator(size_t pipeline_count, int node_count, Duration checkpoint_interval)
    : epoch_interval_(std::max<Duration>(
          // Output waits for a checkpoint anyway, and longer epochs cost less CPU per row.
          std::clamp(checkpoint_interval / 10, kMinEpochInterval, kMaxEpochInterval),
          // An epoch costs each node a frame for each of its peers.
          std::min(kEpochIntervalPerPeer * std::lround(2 * (std::sqrt(node_count) - 1)), checkpoint_interval / 4))),
      last_pipelines_(pipeline_count),
      current_interval_(epoch_interval_) {}

void CutCoordinator::RequestCheckpoint(bool rewrites_all_blocks) { checkpoint_request_ = rewrites_all_blocks; }

std::optional<EpochPlan> CutCoordinator::PlanEpoch(const EpochReport& report, Duration now) {
  const bool is_blocked = report.Has(EpochReport::kIsBlocked);
  EpochPlan plan{.pipelines = last_pipelines_,
                 .consumes_input = !is_blocked && !report.Has(EpochReport::kIsOverloaded),
                 .fires_windows = !is_blocked,
                 .is_checkpoint = checkpoint_request_.has_value(),
                 .rewrites_all_blocks = checkpoint_request_.value_or(false),
                 .is_final = !report.Has(EpochReport::kIsUnfinished),
                 .table_watermarks = report.table_watermarks};
  bool has_ended = true;
  for (size_t index = 0; index < plan.pipelines.size() && plan.consumes_input; ++index) {
    const PipelineReport& reported = report.pipelines[index];
    PipelinePlan& pipeline = plan.pipelines[index];
    pipeline.cut = std::max(pipeline.cut, reported.max_cut);
    pipeline.claimed_watermark = reported.min_claimed_watermark;
    // If every unfinished partition is idle, they follow the one that is furthest ahead, as in Flink.
    if (report.Has(EpochReport::kHasIdlePartition)) {
      pipeline.idle_watermark =
          reported.min_active_watermark != kMaxWatermark ? reported.min_active_watermark : reported.max_idle_watermark;
    }
    has_ended &= pipeline.cut == kLastOrderKey;
  }

  const bool has_progress = plan.pipelines != last_pipelines_;
  const bool is_urgent =
      plan.is_checkpoint || (plan.fires_windows && report.Has(EpochReport::kHasDueWork)) ||
      (plan.consumes_input && ((report.Has(EpochReport::kHasBacklog) && has_progress) ||
                               report.Has(EpochReport::kHasLocalRows) || (has_ended && !plan.is_final)));
  if (!is_urgent && now < next_epoch_time_) return {};

  current_interval_ = has_progress || is_urgent || is_blocked
                          ? epoch_interval_
                          : std::min(current_interval_ * 2, std::max(kMaxEpochInterval, epoch_interval_));
  next_epoch_time_ = now + current_interval_;
  last_pipelines_ = plan.pipelines;
  checkpoint_request_.reset();
  return plan;
}

}  // namespace lockstep
