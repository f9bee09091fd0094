#pragma once

#include <cstdint>

#include "types/calendar.h"

// Weeks and the Julian calendar. Dates are days since 1970.
namespace lockstep {

// Monday is 1 and Sunday is 7.
constexpr int64_t GetIsoDayOfWeek(int64_t days) { return FloorModulo(days + 3, 7) + 1; }

constexpr int64_t GetDayOfYear(int64_t days) { return days - ToEpochDays(ToCalendarDate(days).year, 1, 1) + 1; }

// Weeks of the locale en-US start on Sunday, and week 1 contains the first day of the year or month.
constexpr int64_t GetWeekStart(int64_t days) { return days - GetIsoDayOfWeek(days) % 7; }

// An ISO week belongs to the year of its Thursday.
constexpr int64_t GetIsoThursday(int64_t days) { return days + 4 - GetIsoDayOfWeek(days); }

// 1582-10-15, the first day of the Gregorian calendar.
inline constexpr int64_t kGregorianStartDay = -141427;

// The Julian calendar repeats every 4 years, and agrees with the Gregorian calendar from 204-01-01 to 207-12-31.
inline constexpr int64_t kDaysPerJulianCycle = 1461;
inline constexpr int64_t kSharedCycleYear = 204;

// The date in the calendar that was in use on that day: Julian before kGregorianStartDay.
constexpr CalendarDate ToHybridDate(int64_t days) {
  if (days >= kGregorianStartDay) return ToCalendarDate(days);
  const int64_t cycle = FloorDivide(days - ToEpochDays(kSharedCycleYear, 1, 1), kDaysPerJulianCycle);
  CalendarDate date = ToCalendarDate(days - cycle * kDaysPerJulianCycle);
  date.year += cycle * 4;
  return date;
}

// The inverse of ToHybridDate. A day outside the month continues into the neighboring months.
constexpr int64_t FromHybridDate(int64_t year, int month, int64_t day) {
  if (const int64_t days = ToEpochDays(year, month, day); days >= kGregorianStartDay && year >= 1582) return days;
  const int64_t cycle = FloorDivide(year - kSharedCycleYear, 4);
  return ToEpochDays(year - cycle * 4, month, day) + cycle * kDaysPerJulianCycle;
}

}  // namespace lockstep
