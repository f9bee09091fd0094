#pragma once

#include <cstddef>

#include "common/environment.h"

namespace lockstep {

// The recent task time of a shard or of the sources, and the rows that wait for them.
class LoadMeter {
 public:
  // The weight that earlier tasks keep each time that the node's load is evaluated.
  static constexpr double kDecayFactor = 0.875;

  void AddQueuedRows(size_t row_count) { queued_row_count_ += row_count; }

  // The task has taken `row_count` of the queued rows.
  void RecordTask(size_t row_count, Duration busy_time) {
    queued_row_count_ -= row_count;
    row_count_ += static_cast<double>(row_count);
    busy_time_ += busy_time;
  }

  void ScaleHistory(double factor) {
    row_count_ *= factor;
    busy_time_ = std::chrono::duration_cast<Duration>(busy_time_ * factor);
  }

  LoadMeter CopyHistory() const {
    LoadMeter copy = *this;
    copy.queued_row_count_ = 0;
    return copy;
  }

  Duration busy_time() const { return busy_time_; }
  Duration EstimateQueueTime() const {
    return std::chrono::duration_cast<Duration>(busy_time_ *
                                                (static_cast<double>(queued_row_count_) / (row_count_ + 1)));
  }

 private:
  size_t queued_row_count_ = 0;
  double row_count_ = 0;
  Duration busy_time_{};
};

}  // namespace lockstep
