#pragma once

#include <cstddef>

#include "common/environment.h"

namespace lockstep {

// The recent task time per row of some part of a node's work.
class LoadMeter {
 public:
  void AddRows(size_t row_count) { row_count_ += static_cast<double>(row_count); }
  void AddTime(Duration busy_time) { busy_ns_ += static_cast<double>(busy_time.count()); }
  void ScaleTime(double factor) { busy_ns_ *= factor; }

  void DecayHistory(double factor) {
    row_count_ *= factor;
    busy_ns_ *= factor;
  }

  double GetNanosPerRow() const { return busy_ns_ / (row_count_ + 1); }
  Duration EstimateTime(size_t row_count) const {
    return Duration(static_cast<int64_t>(GetNanosPerRow() * static_cast<double>(row_count)));
  }

 private:
  double row_count_ = 0;
  double busy_ns_ = 0;
};

}  // namespace lockstep
