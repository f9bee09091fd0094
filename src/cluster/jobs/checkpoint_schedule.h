#pragma once

#include <algorithm>
#include <utility>

#include "common/environment.h"

namespace lockstep {

// Lets fired window boundaries (runtime/boundary_tracker.h) start checkpoints in place of the timer. On average they
// start at most one per interval, and the timer keeps checkpoints at most 1.5 intervals apart. Not thread-safe.
class CheckpointSchedule {
 public:
  explicit CheckpointSchedule(Duration interval) : interval_(interval) {}

  // Returns whether a boundary that has fired at `now` is to start a checkpoint.
  bool AdmitBoundary(Duration now) {
    has_boundary_ = true;
    // Without hysteresis the lead would stay at its limit, where jitter refuses boundaries indefinitely.
    is_throttled_ = nominal_time_ > now + (is_throttled_ ? 1 : kMaxLeadCount) * interval_;
    return !is_throttled_;
  }

  void RecordStart(Duration now) {
    // A checkpoint that a recovery or a savepoint has requested does not count.
    if (has_boundary_ || now >= start_time_ + GetTimeout())
      nominal_time_ = std::clamp(nominal_time_, now, now + kMaxLeadCount * interval_) + interval_;
    start_time_ = now;
    // After a refused boundary too the timer must be slower than the boundaries, or they would stay refused.
    awaits_boundary_ = std::exchange(has_boundary_, false);
  }

  // Returns the time from the last checkpoint's start at which the timer starts the next.
  Duration GetTimeout() const { return awaits_boundary_ ? interval_ + interval_ / 2 : interval_; }

 private:
  // The first aligned checkpoint can be one interval early, and jitter needs a margin beyond that.
  static constexpr int kMaxLeadCount = 2;

  const Duration interval_;
  Duration start_time_ = Duration::min();
  Duration nominal_time_ = Duration::min();  // Of the next checkpoint, if all were at least `interval_` apart.
  bool has_boundary_ = false;                // Since the last checkpoint's start.
  bool awaits_boundary_ = false;
  bool is_throttled_ = false;
};

}  // namespace lockstep
