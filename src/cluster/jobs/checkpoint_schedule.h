#pragma once

#include <algorithm>
#include <utility>

#include "common/environment.h"

namespace lockstep {

// A fired window boundary (runtime/boundary_tracker.h) starts a checkpoint and restarts the timer. The timer bounds the
// delay of all other output, so it waits only briefly for a late boundary, which then costs a second checkpoint
// (journal/aligned-checkpoints.md). Not thread-safe.
class CheckpointSchedule {
 public:
  explicit CheckpointSchedule(Duration interval) : interval_(interval) {}

  void RecordBoundary() { has_boundary_ = true; }
  void RecordStart() { awaits_boundary_ = std::exchange(has_boundary_, false); }

  // Returns the time from the last checkpoint's start at which the timer starts the next.
  Duration GetTimeout() const {
    return awaits_boundary_ ? interval_ + std::min(kMaxBoundaryJitter, interval_ / 2) : interval_;
  }

 private:
  static constexpr Duration kMaxBoundaryJitter = std::chrono::milliseconds(300);  // Two epochs.

  const Duration interval_;
  bool has_boundary_ = false;  // Since the last checkpoint's start.
  bool awaits_boundary_ = false;
};

}  // namespace lockstep
