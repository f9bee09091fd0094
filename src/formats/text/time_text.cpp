#include "formats/text/time_text.h"

#include <absl/strings/ascii.h>

#include "common/error.h"
#include "formats/text/prefix.h"
#include "types/calendar.h"
#include "types/timestamp_text.h"

namespace lockstep {
namespace {

constexpr int64_t kNanosPerSecond = 1'000'000'000;

// Consumes as many digits as there are, up to `max_count`. Returns -1 if there are fewer than `min_count`.
int64_t ConsumeDigits(std::string_view& text, size_t min_count, size_t max_count) {
  int64_t value = 0;
  size_t count = 0;
  for (; count < max_count && count < text.size() && absl::ascii_isdigit(text[count]); ++count) {
    value = value * 10 + (text[count] - '0');
  }
  text.remove_prefix(count);
  return count < min_count ? -1 : value;
}

int64_t ConsumeField(std::string_view& text, std::string_view separator, size_t min_digit_count = 2) {
  return ConsumePrefix(text, separator) ? ConsumeDigits(text, min_digit_count, 2) : -1;
}

bool IsMonthAndDay(int64_t month, int64_t day) { return month >= 1 && month <= 12 && day >= 1 && day <= 31; }

// Java's SMART resolver moves a day past the month's end back to that end, and the STRICT one rejects it.
std::optional<int64_t> ConsumeDate(std::string_view& text, bool is_strict) {
  constexpr int64_t kMaxYear = 999'999'999;
  const bool is_negative = ConsumePrefix(text, "-");
  const bool has_plus = !is_negative && ConsumePrefix(text, "+");
  const int64_t year = ConsumeDigits(text, has_plus ? 5 : 4, is_negative || has_plus ? 10 : 4);
  const int64_t month = ConsumeField(text, "-");
  const int64_t day = ConsumeField(text, "-");
  if (year < (is_negative ? 1 : 0) || year > kMaxYear || !IsMonthAndDay(month, day)) return std::nullopt;
  const int64_t signed_year = is_negative ? -year : year;
  const int64_t last_day = GetDaysInMonth(signed_year, static_cast<int>(month));
  if (is_strict && day > last_day) return std::nullopt;
  return ToEpochDays(signed_year, static_cast<int>(month), std::min(day, last_day));
}

// Returns nanoseconds since midnight. Only the SMART resolver accepts 24:00:00.
std::optional<int64_t> ConsumeTime(std::string_view& text, bool is_iso_8601, bool is_strict) {
  const int64_t hour = ConsumeDigits(text, 2, 2);
  const int64_t minute = ConsumeField(text, ":");
  int64_t second = 0;
  int64_t nanos = 0;
  if (!is_iso_8601 || text.starts_with(':')) {
    second = ConsumeField(text, ":");
    if (ConsumePrefix(text, ".")) {
      const size_t size = text.size();
      nanos = ConsumeDigits(text, 0, 9);
      for (size_t count = size - text.size(); count < 9; ++count) nanos *= 10;
    }
  }
  if (hour < 0 || minute < 0 || minute > 59 || second < 0 || second > 59) return std::nullopt;
  nanos += ((hour * 60 + minute) * 60 + second) * kNanosPerSecond;
  if (nanos > kMillisPerDay * kNanosPerMilli - (is_strict ? 1 : 0)) return std::nullopt;
  return nanos;
}

char* WriteTwoDigits(uint64_t value, char* output) {
  output[0] = static_cast<char>('0' + value / 10);
  output[1] = static_cast<char>('0' + value % 10);
  return output + 2;
}

}  // namespace

std::optional<int64_t> ParseIsoDate(std::string_view text) {
  const std::optional<int64_t> days = ConsumeDate(text, true);
  if (!days || !text.empty()) return std::nullopt;
  return static_cast<int32_t>(*days);
}

std::optional<int64_t> ParseJdbcDate(std::string_view text) {
  const int64_t year = ConsumeDigits(text, 4, 4);
  const int64_t month = ConsumeField(text, "-", 1);
  const int64_t day = ConsumeField(text, "-", 1);
  if (year < 1 || !IsMonthAndDay(month, day) || !text.empty()) return std::nullopt;
  // java.sql.Date normalizes the fields in the Julian calendar, which ends on 1582-10-04 and has more leap days.
  const int64_t epoch_days = ToEpochDays(year, static_cast<int>(month), day);
  if (epoch_days >= ToEpochDays(1582, 10, 15)) return epoch_days;
  if (epoch_days > ToEpochDays(1582, 10, 4)) return epoch_days + 10;
  if (month != 2 || day < 29 || year % 100 != 0 || year % 400 == 0) return epoch_days;
  return day == 29 ? std::nullopt : std::optional(epoch_days - 1);
}

std::optional<int64_t> ParseTimeOfDay(std::string_view text, bool is_iso_8601) {
  const std::optional<int64_t> nanos = ConsumeTime(text, is_iso_8601, is_iso_8601);
  if (!nanos || !text.empty()) return std::nullopt;
  return *nanos / kNanosPerMilli % kMillisPerDay;
}

std::optional<Timestamp> ParseFormattedTimestamp(std::string_view text, TimestampSyntax syntax) {
  // Flink uses the JDK's ISO_LOCAL_DATE_TIME for this syntax alone, and builds the other three itself.
  const bool is_strict = syntax.is_iso_8601 && !syntax.has_zone;
  const std::optional<int64_t> days = ConsumeDate(text, is_strict);
  const bool has_separator =
      ConsumePrefix(text, syntax.is_iso_8601 ? "T" : " ") || (is_strict && ConsumePrefix(text, "t"));
  const std::optional<int64_t> nanos = ConsumeTime(text, syntax.is_iso_8601, is_strict);
  if (!days || !has_separator || !nanos || text != (syntax.has_zone ? "Z" : "")) return std::nullopt;
  const auto millis = static_cast<int64_t>(Int128{*days} * kMillisPerDay + *nanos / kNanosPerMilli);
  return Timestamp{millis, *nanos % kNanosPerMilli};
}

char* WriteIsoDate(int64_t epoch_days, char* output) {
  std::string text;
  AppendDate(epoch_days, text);
  return output + text.copy(output, text.size());
}

char* WriteTimeOfDay(int64_t nanos_of_day, char* output) {
  if (nanos_of_day < 0 || nanos_of_day >= kMillisPerDay * kNanosPerMilli) [[unlikely]] {
    throw JobError(
        "the TIME value {} ms is outside 00:00:00 to 23:59:59.999; a cast of a timestamp before 1970 gives one",
        nanos_of_day / kNanosPerMilli);
  }
  const auto seconds = static_cast<uint32_t>(nanos_of_day / kNanosPerSecond);
  output = WriteTwoDigits(seconds / 3600, output);
  *output++ = ':';
  output = WriteTwoDigits(seconds / 60 % 60, output);
  *output++ = ':';
  output = WriteTwoDigits(seconds % 60, output);
  auto fraction = static_cast<uint32_t>(nanos_of_day % kNanosPerSecond);
  if (fraction == 0) return output;
  *output++ = '.';
  for (; fraction != 0; fraction = fraction % kNanosPerMilli * 1000) {
    const uint32_t digits = fraction / kNanosPerMilli;
    *output = static_cast<char>('0' + digits / 100);
    output = WriteTwoDigits(digits % 100, output + 1);
  }
  while (output[-1] == '0') --output;
  return output;
}

char* TimestampWriter::Write(const Timestamp& timestamp, char* output) {
  const int64_t epoch_days = FloorDivide(timestamp.millis, kMillisPerDay);
  if (epoch_days != epoch_days_) {
    epoch_days_ = epoch_days;
    date_size_ = WriteIsoDate(epoch_days, date_text_) - date_text_;
  }
  std::memcpy(output, date_text_, sizeof(date_text_));
  output += date_size_;
  *output++ = syntax_.is_iso_8601 ? 'T' : ' ';
  const int64_t remainder = timestamp.millis % kMillisPerDay;
  output = WriteTimeOfDay((remainder < 0 ? remainder + kMillisPerDay : remainder) * kNanosPerMilli + timestamp.nanos,
                          output);
  if (syntax_.has_zone) *output++ = 'Z';
  return output;
}

}  // namespace lockstep
