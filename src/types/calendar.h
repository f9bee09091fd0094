#pragma once

#include <chrono>
#include <cstdint>

// The proleptic Gregorian calendar.
namespace lockstep {

inline constexpr int64_t kMillisPerSecond = 1000;
inline constexpr int64_t kMillisPerMinute = 60 * kMillisPerSecond;
inline constexpr int64_t kMillisPerHour = 60 * kMillisPerMinute;
inline constexpr int64_t kMillisPerDay = 24 * kMillisPerHour;

// Both require a positive `divisor`.
constexpr int64_t FloorDivide(int64_t value, int64_t divisor) { return value / divisor - (value % divisor < 0); }
constexpr int64_t FloorModulo(int64_t value, int64_t divisor) { return value - FloorDivide(value, divisor) * divisor; }

constexpr int64_t ToEpochDays(std::chrono::year_month_day date) {
  return std::chrono::sys_days(date).time_since_epoch().count();
}
constexpr std::chrono::year_month_day ToCivilDate(int64_t epoch_days) {
  return std::chrono::sys_days(std::chrono::days(epoch_days));
}

}  // namespace lockstep
