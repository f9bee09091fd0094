#include "plan/fire_time_order.h"

#include <algorithm>
#include <array>
#include <functional>
#include <map>
#include <numeric>

#include "common/error.h"

namespace lockstep {
namespace {

constexpr int64_t kLastYearStart = ToEpochDays(std::chrono::year(2037) / 1 / 1) * kMillisPerDay;
constexpr int64_t kLastYearEnd = kLastYearStart + 365 * kMillisPerDay;

bool IsSkippedTime(const TimeZone& time_zone, int64_t local_time) {
  return time_zone.ToLocalTime(time_zone.ToInstant(local_time)) != local_time;
}

// Returns the first local time of the gap that contains `skipped_time`.
int64_t FindGapStart(const TimeZone& time_zone, int64_t skipped_time) {
  int64_t existing_time = skipped_time - (time_zone.ToLocalTime(time_zone.ToInstant(skipped_time)) - skipped_time);
  while (skipped_time - existing_time > 1) {
    const int64_t middle_time = std::midpoint(existing_time, skipped_time);
    (IsSkippedTime(time_zone, middle_time) ? skipped_time : existing_time) = middle_time;
  }
  return skipped_time;
}

using FireTimeFunction = std::function<int64_t(const WindowSpec& window, int64_t window_end)>;

bool FiresInOrderAround(const WindowSpec& window, int64_t local_time, const FireTimeFunction& get_fire_time,
                        WindowMerging merging) {
  const bool has_hourly_ends = window.kind != WindowKind::kSession && window.size % kMillisPerHour == 0 &&
                               window.step % kMillisPerHour == 0 && window.offset % kMillisPerHour == 0;
  const int64_t step = has_hourly_ends ? kMillisPerHour : kMillisPerMinute;
  const int64_t first_end = FloorDivide(local_time - kUnorderedFiringRadius, kMillisPerHour) * kMillisPerHour;
  for (int64_t end = first_end; end < local_time + kUnorderedFiringRadius; end += step) {
    const int64_t distance = get_fire_time(window, end + step) - get_fire_time(window, end);
    if (distance < 0) return false;
    if (distance == 0 && merging != WindowMerging::kNone && !IsSkippedTime(window.time_zone, end + step - 1))
      return false;
  }
  return true;
}

std::vector<int64_t> ListUnorderedChangesSince(const WindowSpec& window, int64_t first_instant,
                                               const FireTimeFunction& get_fire_time, WindowMerging merging) {
  const auto get_offset = [&](int64_t instant) { return window.time_zone.ToLocalTime(instant) - instant; };
  std::vector<int64_t> local_times;
  if (window.time_zone.IsUtc()) return local_times;
  // Most changes repeat an earlier one: the same two offsets at the same time of day.
  std::map<std::array<int64_t, 3>, bool> is_ordered_by_change;
  for (int64_t day = first_instant; day < kLastYearEnd; day += kMillisPerDay) {
    const int64_t offset = get_offset(day);
    if (get_offset(day + kMillisPerDay) == offset) continue;
    int64_t instant = day;
    while (get_offset(instant) == offset) instant += kMillisPerHour;
    while (get_offset(instant - kMillisPerMinute) != offset) instant -= kMillisPerMinute;
    const auto [entry, is_new] = is_ordered_by_change.try_emplace({offset, get_offset(instant), instant - day});
    if (is_new) entry->second = FiresInOrderAround(window, instant + offset, get_fire_time, merging);
    if (!entry->second) local_times.push_back(instant + offset);
  }
  return local_times;
}

}  // namespace

int64_t GetOrderedFireTime(const WindowSpec& window, int64_t window_end) {
  if (window.kind == WindowKind::kTumble && IsSkippedTime(window.time_zone, window_end - 1)) {
    const int64_t gap_start = FindGapStart(window.time_zone, window_end - 1);
    const int64_t gap_end = window.time_zone.ToLocalTime(window.time_zone.ToInstant(gap_start));
    const bool is_unordered = window.GetFireTime(gap_end) > window.GetFireTime(gap_end + window.size);
    if (is_unordered && (gap_start - window.offset) % window.size == 0) return window.GetFireTime(gap_start);
  }
  return window.GetFireTime(window_end);
}

std::vector<int64_t> ListUnorderedClockChanges(const WindowSpec& window, WindowMerging merging) {
  return ListUnorderedChangesSince(window, 0, GetOrderedFireTime, merging);
}

bool HasClockChangeNear(std::span<const int64_t> changes, int64_t min_time, int64_t max_time) {
  const auto change =
      std::ranges::lower_bound(changes, min_time, {}, [](int64_t time) { return time + kUnorderedFiringRadius; });
  return change != changes.end() && *change - kUnorderedFiringRadius <= max_time;
}

bool FiresOutOfOrderEveryYear(const WindowSpec& window, WindowMerging merging) {
  return !ListUnorderedChangesSince(window, kLastYearStart, &WindowSpec::GetFireTime, merging).empty();
}

bool IsNearUnorderedClockChange(const WindowSpec& window, int64_t local_time) {
  constexpr int64_t kMaxDistance = int64_t{1} << 62;  // Keeps the sums below from overflowing.
  if (window.time_zone.IsUtc() || local_time < -kMaxDistance || local_time > kMaxDistance) return false;
  const int64_t local_duration = window.time_zone.ToLocalTime(local_time + kMillisPerDay) -
                                 window.time_zone.ToLocalTime(local_time - kMillisPerDay);
  return local_duration != 2 * kMillisPerDay &&
         !FiresInOrderAround(window, local_time, GetOrderedFireTime, WindowMerging::kNone);
}

void ThrowUnorderedClockChange(const TimeZone& time_zone, int64_t local_time) {
  throw JobError(
      "the local time {} is near a clock change of time zone '{}' at which Flink fires these windows out of order; "
      "SESSION and the aggregates of HOP and CUMULATE have no repeatable result there and need a "
      "'table.local-time-zone' with a fixed offset, and other windows need --operators reference",
      absl::FormatTime("%F %T", absl::FromUnixMillis(local_time), absl::UTCTimeZone()), time_zone.name());
}

}  // namespace lockstep
