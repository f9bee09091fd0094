#include <fmt/format.h>

#include "expression/date_fields.h"
#include "expression/date_names.h"
#include "expression/date_pattern.h"
#include "expression/numeric_conversion.h"
#include "types/timestamp_text.h"

namespace lockstep {
namespace {

constexpr std::array<std::string_view, 4> kQuarterNames = {"1st quarter", "2nd quarter", "3rd quarter", "4th quarter"};
constexpr int64_t kModifiedJulianDayOfEpoch = 40587;

void AppendNumber(int64_t value, size_t width, std::string& output) {
  const fmt::format_int digits(value);
  for (; width > digits.size(); --width) output += '0';
  for (const char digit : std::string_view(digits.data(), digits.size())) output += digit;
}

void AppendYear(int64_t year, size_t count, bool is_legacy, std::string& output) {
  if (count == 2) return AppendNumber(std::abs(year) % 100, count, output);
  if (year < 0 || (count >= 4 && year >= GetPowerOfTen(count) && !is_legacy)) output += year < 0 ? '-' : '+';
  AppendNumber(std::abs(year), count, output);
}

int64_t GetWeekNumber(int64_t days, int64_t first_day) {
  return (GetWeekStart(days) - GetWeekStart(first_day)) / 7 + 1;
}

void AppendQuarter(int64_t quarter, size_t count, std::string& output) {
  if (count == kFullNameCount) return void(output += kQuarterNames[quarter - 1]);
  if (count == kShortNameCount) output += 'Q';
  AppendNumber(quarter, count == 2 ? 2 : 1, output);
}

std::string_view GetDayPeriodName(int64_t minute_of_day, bool is_narrow) {
  if (minute_of_day == 0) return is_narrow ? "mi" : "midnight";
  if (minute_of_day == int64_t{12} * 60) return is_narrow ? "n" : "noon";
  const int64_t hour = minute_of_day / 60;
  if (hour < 6 || hour >= 21) return "at night";
  return hour < 12 ? "in the morning" : hour < 18 ? "in the afternoon" : "in the evening";
}

void AppendOffset(int64_t offset_ms, char letter, size_t count, std::string& output) {
  if (letter == 'X' && offset_ms == 0) return void(output += 'Z');
  const int64_t minutes = offset_ms / kMillisPerMinute;
  output += minutes < 0 ? '-' : '+';
  AppendNumber(std::abs(minutes) / 60, 2, output);
  if (letter == 'X' && count == 1) return;
  if (letter == 'X' && count == 3) output += ':';
  AppendNumber(std::abs(minutes) % 60, 2, output);
}

}  // namespace

void DatePattern::Format(Timestamp local_time, std::string& output, int64_t offset_ms) const {
  const bool is_legacy = dialect_ == Dialect::kLegacy;
  const auto convert_to_date = is_legacy ? ToHybridDate : ToCalendarDate;
  const auto get_first_day = [&](int64_t year, int month) {
    return is_legacy ? FromHybridDate(year, month, 1) : ToEpochDays(year, month, 1);
  };
  const int64_t days = FloorDivide(local_time.millis, kMillisPerDay);
  const int64_t millis = FloorModulo(local_time.millis, kMillisPerDay);
  const int64_t hour = millis / kMillisPerHour;
  const CalendarDate date = convert_to_date(days);
  const auto get_week_year = [&] { return convert_to_date(GetWeekStart(days) + 6).year; };
  for (const auto& [letter, count, text, padded_width] : tokens_) {
    const size_t start = output.size();
    const auto append = [&, width = count](int64_t value) { AppendNumber(value, width, output); };
    const auto append_name = [&, width = count](std::string_view name) {
      output += AbbreviateName(name, is_legacy ? std::min(width, kFullNameCount) : width);
    };
    // clang-format off
    switch (letter) {
      case 'G':
        if (count == kFullNameCount && !is_legacy) output += date.year > 0 ? "Anno Domini" : "Before Christ";
        else append_name(date.year > 0 ? "AD" : "BC");
        break;
      case 'y': AppendYear(date.year > 0 ? date.year : 1 - date.year, count, is_legacy, output); break;
      case 'u': is_legacy ? append(GetIsoDayOfWeek(days)) : AppendYear(date.year, count, is_legacy, output); break;
      case 'Y': AppendYear(get_week_year(), count, is_legacy, output); break;
      case 'Q': case 'q': AppendQuarter((date.month + 2) / 3, count, output); break;
      case 'M': case 'L': count <= 2 ? append(date.month) : append_name(kMonthNames[date.month - 1]); break;
      case 'w': append(GetWeekNumber(days, get_first_day(get_week_year(), 1))); break;
      case 'W': append(GetWeekNumber(days, get_first_day(date.year, date.month))); break;
      case 'F': append((days - get_first_day(date.year, date.month)) / 7 + 1); break;
      case 'D': append(days - get_first_day(date.year, 1) + 1); break;
      case 'd': append(date.day); break;
      case 'g':
        if (days < -kModifiedJulianDayOfEpoch) output += '-';
        append(std::abs(days + kModifiedJulianDayOfEpoch));
        break;
      case 'E': case 'e': case 'c':
        if (letter != 'E' && count <= 2) append(days - GetWeekStart(days) + 1);
        else append_name(kDayNames[GetIsoDayOfWeek(days) - 1]);
        break;
      case 'a': output += kHalfDayNames[hour / 12]; break;
      case 'B': output += GetDayPeriodName(millis / kMillisPerMinute, count > kFullNameCount); break;
      case 'A': append(millis); break;
      case 'n': append(GetNanosOfSecond(local_time)); break;
      case 'N': append(millis * kNanosPerMilli + local_time.nanos); break;
      case 'H': append(hour); break;
      case 'k': append((hour + 23) % 24 + 1); break;
      case 'K': append(hour % 12); break;
      case 'h': append((hour + 11) % 12 + 1); break;
      case 'm': append(millis / kMillisPerMinute % 60); break;
      case 's': append(millis / kMillisPerSecond % 60); break;
      case 'S':
        append(is_legacy ? millis % kMillisPerSecond
                         : GetNanosOfSecond(local_time) / static_cast<int64_t>(kPowersOfTen[9 - count]));
        break;
      case 'X': case 'Z': AppendOffset(offset_ms, letter, count, output); break;
      default: output += text;
    }
    // clang-format on
    if (output.size() < start + padded_width) output.insert(start, start + padded_width - output.size(), ' ');
  }
}

}  // namespace lockstep
