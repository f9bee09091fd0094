#include "runtime/input/step_report.h"

#include <algorithm>

#include "native/table_watermark.h"

namespace lockstep {

std::vector<StepSummary> SummarizeSteps(std::span<const AppendOrderBuffer* const> buffers, int64_t first_step,
                                        int64_t max_step) {
  std::vector<PartitionStep> partitions(buffers.size(), {.is_idle = true});
  TableWatermark active_watermarks(buffers.size());
  int64_t max_watermark = kMinWatermark;
  int active_count = 0;
  size_t left_out_count = 0;
  const auto apply_change = [&](size_t slot, const PartitionStep& change) {
    PartitionStep& partition = partitions[slot];
    const int64_t watermark = std::max(partition.watermark, change.watermark);
    // A partition at +infinity counts neither as active nor towards the greatest watermark.
    const bool is_idle = watermark == kMaxWatermark || change.is_idle.value_or(*partition.is_idle);
    active_count += static_cast<int>(*partition.is_idle) - static_cast<int>(is_idle);
    if (watermark == kMaxWatermark && partition.watermark != kMaxWatermark) ++left_out_count;
    const int64_t limit = change.is_idle ? change.watermark_limit : partition.watermark_limit;
    partition = {.watermark = watermark, .is_idle = is_idle, .watermark_limit = limit};
    active_watermarks.SetWatermark(slot, is_idle && watermark != kMaxWatermark ? limit : watermark);
    if (watermark != kMaxWatermark) max_watermark = std::max(max_watermark, watermark);
  };
  const auto summarize = [&](int64_t step, bool has_rows) {
    return StepSummary{.step = step,
                       .min_active_watermark = active_watermarks.GetMinimum(),
                       .max_watermark = max_watermark,
                       .has_active_partition = active_count != 0,
                       .has_rows = has_rows,
                       .is_left_out = left_out_count == buffers.size()};
  };

  std::vector<PartitionStep> changes;
  bool has_ended = true;
  for (size_t slot = 0; slot < buffers.size(); ++slot) {
    apply_change(slot, buffers[slot]->GetInitialStep());
    has_ended &= buffers[slot]->ListSteps(max_step, slot, changes);
  }
  std::ranges::stable_sort(changes, {}, &PartitionStep::step);
  std::vector<StepSummary> steps = {summarize(first_step, false)};
  for (const PartitionStep& change : changes) {
    LOCKSTEP_CHECK(change.step >= first_step, "step {} is buffered after a cut at step {}", change.step, first_step);
    apply_change(change.partition_slot, change);
    if (change.step != steps.back().step) steps.emplace_back();
    steps.back() = summarize(change.step, steps.back().has_rows || change.has_rows);
  }
  steps.back().has_ended = has_ended;
  return steps;
}

}  // namespace lockstep
