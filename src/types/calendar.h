#pragma once

#include <chrono>
#include <cstdint>

// The proleptic Gregorian calendar.
namespace lockstep {

inline constexpr int64_t kNanosPerMilli = 1'000'000;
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

// A date whose year, unlike std::chrono::year, covers every 64-bit count of milliseconds.
struct CalendarDate {
  int64_t year = 1970;
  int month = 1;
  int day = 1;
};

// The calendar repeats every 400 years.
inline constexpr int64_t kYearsPerEra = 400;
inline constexpr int64_t kDaysPerEra = 146097;

constexpr CalendarDate ToCalendarDate(int64_t epoch_days) {
  const int64_t era = FloorDivide(epoch_days, kDaysPerEra);
  const std::chrono::year_month_day date = ToCivilDate(epoch_days - era * kDaysPerEra);
  return {static_cast<int>(date.year()) + era * kYearsPerEra, static_cast<int>(static_cast<unsigned>(date.month())),
          static_cast<int>(static_cast<unsigned>(date.day()))};
}

// Requires 1 <= month <= 12. A day outside the month continues into the neighboring months.
constexpr int64_t ToEpochDays(int64_t year, int month, int64_t day) {
  const int64_t era = FloorDivide(year, kYearsPerEra);
  return ToEpochDays(std::chrono::year(static_cast<int>(year - era * kYearsPerEra)) / month / 1) + era * kDaysPerEra +
         day - 1;
}

constexpr int GetDaysInMonth(int64_t year, int month) {
  const std::chrono::year year_of_era(static_cast<int>(FloorModulo(year, kYearsPerEra)));
  return static_cast<int>(static_cast<unsigned>((year_of_era / month / std::chrono::last).day()));
}

}  // namespace lockstep
