#include "native/window_assigner.h"

#include <numeric>

#include "plan/fire_time_order.h"

namespace lockstep {
namespace {

// Far beyond every timestamp, and far from overflow.
constexpr int64_t kMaxFiniteTime = int64_t{1} << 60;

// Returns the greatest value at or below `time` that is `origin` plus a multiple of `length`.
int64_t RoundDown(int64_t time, int64_t origin, int64_t length) { return time - FloorModulo(time - origin, length); }

// Divides by multiplication (Lemire, Kaser and Kurz), which is exact for the 2^32 milliseconds around the first row.
template <typename GetTime>
void ComputeSliceEnds(GetTime get_time, int64_t offset, int64_t length, std::span<int64_t> slice_ends) {
  constexpr uint64_t kRange = uint64_t{1} << 32;
  const int64_t origin = RoundDown(get_time(0) - static_cast<int64_t>(kRange / 2), offset, length);
  const uint64_t range = length > 1 && static_cast<uint64_t>(length) < kRange ? kRange : 0;
  const uint64_t reciprocal = std::numeric_limits<uint64_t>::max() / length + 1;
  for (size_t row = 0; row < slice_ends.size(); ++row) {
    const int64_t time = get_time(row);
    const auto distance = static_cast<uint64_t>(time - origin);
    if (distance < range) [[likely]] {
      slice_ends[row] = origin + length + static_cast<int64_t>(UInt128{reciprocal} * distance >> 64) * length;
    } else {
      slice_ends[row] = RoundDown(time, offset, length) + length;
    }
  }
}

}  // namespace

void ComputeLocalTimes(const Column& event_times, const TimeZone& time_zone, std::span<int64_t> local_times) {
  const auto* times = event_times.data<Timestamp>();
  if (time_zone.IsUtc()) {
    for (size_t row = 0; row < local_times.size(); ++row) local_times[row] = times[row].millis;
    return;
  }
  // A zone's offset changes at most once within an hour, so equal offsets at both ends hold in between.
  int64_t hour_start = -kMaxFiniteTime;
  int64_t offset = 0;
  bool is_offset_constant = false;
  for (size_t row = 0; row < local_times.size(); ++row) {
    const int64_t instant = times[row].millis;
    if (static_cast<uint64_t>(instant - hour_start) >= kMillisPerHour) {
      hour_start = instant - kMillisPerHour / 2;
      offset = time_zone.ToLocalTime(hour_start) - hour_start;
      is_offset_constant = time_zone.ToLocalTime(hour_start + kMillisPerHour) == hour_start + kMillisPerHour + offset;
    }
    local_times[row] = is_offset_constant ? instant + offset : time_zone.ToLocalTime(instant);
  }
}

WindowAssigner::WindowAssigner(WindowSpec spec)
    : spec_(std::move(spec)), slice_length_(std::gcd(spec_.size, spec_.step)) {
  LOCKSTEP_CHECK(spec_.size > 0 && spec_.step > 0, "window size {}, step {}", spec_.size, spec_.step);
}

int64_t WindowAssigner::GetSliceEnd(int64_t local_time) const {
  return RoundDown(local_time, spec_.offset, slice_length_) + slice_length_;
}

void WindowAssigner::AssignSliceEnds(const Column& event_times, std::span<int64_t> slice_ends) const {
  if (slice_ends.empty()) return;
  if (spec_.time_zone.IsUtc()) {
    const auto* times = event_times.data<Timestamp>();
    ComputeSliceEnds([times](size_t row) { return times[row].millis; }, spec_.offset, slice_length_, slice_ends);
    return;
  }
  ComputeLocalTimes(event_times, spec_.time_zone, slice_ends);
  ComputeSliceEnds([slice_ends](size_t row) { return slice_ends[row]; }, spec_.offset, slice_length_, slice_ends);
}

int64_t WindowAssigner::RoundUpToWindowEnd(int64_t local_time) const {
  return RoundDown(local_time - 1, spec_.offset + spec_.size, spec_.step) + spec_.step;
}

int64_t WindowAssigner::GetFirstWindowEnd(int64_t slice_end) const {
  return slice_length_ == spec_.step ? slice_end : RoundUpToWindowEnd(slice_end);
}

int64_t WindowAssigner::GetLastWindowEnd(int64_t slice_end) const {
  if (spec_.kind == WindowKind::kCumulate) return GetWindowStart(slice_end) + spec_.size;
  const int64_t slice_start = slice_end - slice_length_;
  return (slice_length_ == spec_.step ? slice_start : RoundDown(slice_start, spec_.offset, spec_.step)) + spec_.size;
}

int64_t WindowAssigner::GetWindowStart(int64_t window_end) const {
  if (spec_.kind == WindowKind::kCumulate) return RoundDown(window_end - 1, spec_.offset, spec_.size);
  return window_end - spec_.size;
}

int64_t WindowAssigner::GetFirstUnfiredEnd(int64_t watermark) const {
  if (watermark <= -kMaxFiniteTime) return kBeforeAllWindows;
  if (watermark >= kMaxFiniteTime) return kAfterAllWindows;
  if (spec_.time_zone.IsUtc()) return RoundUpToWindowEnd(watermark + 2);
  const int64_t estimate = RoundUpToWindowEnd(spec_.time_zone.ToLocalTime(watermark) + 2);
  if (GetOrderedFireTime(spec_, estimate) > watermark && GetOrderedFireTime(spec_, estimate - spec_.step) <= watermark)
    return estimate;
  // Near a transition, search the fire times, which do not decrease. No zone is two days from UTC.
  int64_t fired_end = RoundUpToWindowEnd(watermark - 2 * kMillisPerDay) - spec_.step;
  int64_t unfired_end = RoundUpToWindowEnd(watermark + 2 * kMillisPerDay);
  while (unfired_end - fired_end > spec_.step) {
    const int64_t middle_end = fired_end + (unfired_end - fired_end) / spec_.step / 2 * spec_.step;
    (GetOrderedFireTime(spec_, middle_end) > watermark ? unfired_end : fired_end) = middle_end;
  }
  return unfired_end;
}

}  // namespace lockstep
