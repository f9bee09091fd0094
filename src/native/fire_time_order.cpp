#include "native/fire_time_order.h"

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
  for (int64_t day = first_instant; day < kLastYearEnd; day += kMillisPerDay) {
    const int64_t offset = get_offset(day);
    if (get_offset(day + kMillisPerDay) == offset) continue;
    int64_t instant = day;
    while (get_offset(instant) == offset) instant += kMillisPerHour;
    if (!FiresInOrderAround(window, instant + offset)) local_times.push_back(instant + offset);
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

}  // namespace lockstep
