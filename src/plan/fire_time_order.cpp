#include "plan/fire_time_order.h"

#include <array>
#include <map>

#include "common/error.h"

namespace lockstep {
namespace {

constexpr int64_t kLastYearStart = ToEpochDays(std::chrono::year(2037) / 1 / 1) * kMillisPerDay;
constexpr int64_t kLastYearEnd = kLastYearStart + 365 * kMillisPerDay;

bool FiresInOrderAround(const WindowSpec& window, int64_t local_time) {
  const bool has_hourly_ends = window.kind != WindowKind::kSession && window.size % kMillisPerHour == 0 &&
                               window.step % kMillisPerHour == 0 && window.offset % kMillisPerHour == 0;
  const int64_t step = has_hourly_ends ? kMillisPerHour : kMillisPerMinute;
  const int64_t first_end = FloorDivide(local_time - kUnorderedFiringRadius, kMillisPerHour) * kMillisPerHour;
  for (int64_t end = first_end; end < local_time + kUnorderedFiringRadius; end += step) {
    if (window.GetFireTime(end + step) < window.GetFireTime(end)) return false;
  }
  return true;
}

std::vector<int64_t> ListUnorderedChangesSince(const WindowSpec& window, int64_t first_instant) {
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
    if (is_new) entry->second = FiresInOrderAround(window, instant + offset);
    if (!entry->second) local_times.push_back(instant + offset);
  }
  return local_times;
}

}  // namespace

std::vector<int64_t> ListUnorderedClockChanges(const WindowSpec& window) {
  return ListUnorderedChangesSince(window, 0);
}

bool FiresOutOfOrderEveryYear(const WindowSpec& window) {
  return !ListUnorderedChangesSince(window, kLastYearStart).empty();
}

bool IsNearUnorderedClockChange(const WindowSpec& window, int64_t local_time) {
  constexpr int64_t kMaxDistance = int64_t{1} << 62;  // Keeps the sums below from overflowing.
  if (window.time_zone.IsUtc() || local_time < -kMaxDistance || local_time > kMaxDistance) return false;
  const int64_t local_duration = window.time_zone.ToLocalTime(local_time + kMillisPerDay) -
                                 window.time_zone.ToLocalTime(local_time - kMillisPerDay);
  return local_duration != 2 * kMillisPerDay && !FiresInOrderAround(window, local_time);
}

void ThrowUnorderedClockChange(int64_t local_time) {
  throw JobError(
      "the local time {} ms is near a past clock change at which Flink fires windows out of order, which native "
      "operators do not reproduce; run the job with --operators reference",
      local_time);
}

}  // namespace lockstep
