#include "job_change/switch_time.h"

#include <algorithm>

#include "types/calendar.h"
#include "types/order_key.h"

namespace lockstep {
namespace {

constexpr int64_t kMaxClockChange = 2 * kMillisPerHour;

// Returns the time between the starts of consecutive windows.
int64_t GetPeriod(const WindowSpec& window) { return window.kind == WindowKind::kHop ? window.step : window.size; }

int64_t FindNextStart(const WindowSpec& window, int64_t min_time) {
  return (FloorDivide(min_time - 1 - window.offset, GetPeriod(window)) + 1) * GetPeriod(window) + window.offset;
}

}  // namespace

std::optional<int64_t> FindSwitchTime(std::span<const WindowSpec> windows, int64_t min_time) {
  const WindowSpec& longest = *std::ranges::max_element(windows, {}, GetPeriod);
  const auto is_compatible = [&](const WindowSpec& window) {
    const bool is_alike = window.size == longest.size && GetPeriod(window) == GetPeriod(longest);
    return window.kind != WindowKind::kSession && window.time_zone.name() == longest.time_zone.name() &&
           (is_alike || (window.size == GetPeriod(window) && longest.size == GetPeriod(longest)));
  };
  if (!std::ranges::all_of(windows, is_compatible)) return std::nullopt;
  // An edit must not wait much longer than its windows last.
  int64_t common_period = GetPeriod(longest);
  const auto divides_period = [&](const WindowSpec& window) { return common_period % GetPeriod(window) == 0; };
  while (!std::ranges::all_of(windows, divides_period)) {
    common_period += GetPeriod(longest);
    if (common_period > kMillisPerDay) return std::nullopt;
  }
  for (int64_t time = FindNextStart(longest, min_time); time < min_time + common_period; time += GetPeriod(longest)) {
    if (std::ranges::all_of(windows, [&](const WindowSpec& window) { return FindNextStart(window, time) == time; }))
      return time;
  }
  return std::nullopt;
}

int64_t FindUnfiredWindowStart(std::span<const WindowSpec> windows, int64_t watermark) {
  if (watermark == kMinWatermark || watermark == kMaxWatermark) return watermark;
  int64_t time = kMinWatermark;
  for (const WindowSpec& window : windows) {
    // Local time goes back when daylight-saving time ends.
    time = std::max({time, window.time_zone.ToLocalTime(watermark),
                     window.time_zone.ToLocalTime(watermark - kMaxClockChange) + kMaxClockChange,
                     // A window in a skipped hour fires at its beginning.
                     window.time_zone.ToLocalTime(watermark + kMaxClockChange) - kMaxClockChange});
  }
  return time + 1;
}

int64_t FindFinalWatermark(std::span<const WindowSpec> windows, int64_t switch_time) {
  int64_t watermark = kMinWatermark;
  for (const WindowSpec& window : windows) {
    const int64_t last_end = switch_time - GetPeriod(window) + window.size;
    // Around a clock change, an earlier window can fire later.
    watermark = std::max(
        {watermark, window.GetFireTime(last_end), window.GetFireTime(last_end - kMaxClockChange) + kMaxClockChange});
  }
  return watermark;
}

}  // namespace lockstep
