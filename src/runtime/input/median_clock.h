#pragma once

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <utility>

#include "common/environment.h"

namespace lockstep {

// Estimates the median of the nodes' wall clocks from the plans, so that no node's own clock decides anything. A report
// or plan that is delayed carries too low a time and never too high a one, so the greatest recent sample is the best.
// Not thread-safe.
class MedianClock {
 public:
  // `now` is the monotonic time, and `local_wall_time_ms` this node's wall time.
  void RecordPlan(Duration now, int64_t median_wall_time_ms, int64_t local_wall_time_ms) {
    // The reports for the first plan may have waited for a node that was still starting.
    is_known_ = sample_count_ != 0 || std::abs(median_wall_time_ms - local_wall_time_ms) <= kMaxFirstErrorMs;
    if (sample_count_ == 0 || (sample_count_ >= kMinPeriodSampleCount && now - period_start_time_ >= kMinPeriod)) {
      previous_max_offset_ = std::exchange(max_offset_, Duration::min());
      period_start_time_ = now;
      sample_count_ = 0;
    }
    ++sample_count_;
    max_offset_ = std::max(max_offset_, std::chrono::milliseconds(median_wall_time_ms) - now);
  }

  bool is_known() const { return is_known_; }

  // The median wall time minus the monotonic time. Requires a plan.
  Duration GetOffset() const { return std::max(max_offset_, previous_max_offset_); }

 private:
  static constexpr int64_t kMaxFirstErrorMs = 100;
  // A pause delays few plans but takes long, and a slow network delays many plans in a short time.
  static constexpr int kMinPeriodSampleCount = 8;
  static constexpr Duration kMinPeriod = std::chrono::seconds(1);

  bool is_known_ = false;
  int sample_count_ = 0;  // In the current period.
  Duration period_start_time_{};
  Duration max_offset_ = Duration::min();
  Duration previous_max_offset_ = Duration::min();
};

}  // namespace lockstep
