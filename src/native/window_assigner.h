#pragma once

#include <cstdint>
#include <limits>
#include <span>

#include "plan/window.h"
#include "types/column.h"

namespace lockstep {

// Writes each row's event time as a local time in `time_zone`. The result for a NULL row is arbitrary.
void ComputeLocalTimes(const Column& event_times, const TimeZone& time_zone, std::span<int64_t> local_times);

// The arithmetic of TUMBLE, HOP and CUMULATE. A slice is a longest interval whose rows all have the same windows.
// Windows and slices are identified by their end, a local time. The windows of a slice end at GetFirstWindowEnd, then
// at every step() up to GetLastWindowEnd. Immutable.
class WindowAssigner {
 public:
  // The results of GetFirstUnfiredEnd when no window or every window has fired.
  static constexpr int64_t kBeforeAllWindows = std::numeric_limits<int64_t>::min();
  static constexpr int64_t kAfterAllWindows = std::numeric_limits<int64_t>::max();

  explicit WindowAssigner(WindowSpec spec);

  const WindowSpec& spec() const { return spec_; }
  int64_t step() const { return spec_.step; }
  int64_t slice_length() const { return slice_length_; }

  int64_t GetSliceEnd(int64_t local_time) const;

  // Writes the slice end of each row of a timestamp column. The result for a NULL row is arbitrary.
  void AssignSliceEnds(const Column& event_times, std::span<int64_t> slice_ends) const;

  // The first exceeds the last for a slice between two windows of a HOP whose slide exceeds its size.
  int64_t GetFirstWindowEnd(int64_t slice_end) const;
  int64_t GetLastWindowEnd(int64_t slice_end) const;

  int64_t GetWindowStart(int64_t window_end) const;

  // The least window end whose fire time exceeds `watermark`.
  int64_t GetFirstUnfiredEnd(int64_t watermark) const;

 private:
  // The least window end at or after `local_time`.
  int64_t RoundUpToWindowEnd(int64_t local_time) const;

  WindowSpec spec_;
  int64_t slice_length_;
};

}  // namespace lockstep
