#include "types/timestamp_text.h"

#include <fmt/format.h>

#include "types/calendar.h"

namespace lockstep {
namespace {

template <int DigitCount>
void WriteDigits(uint32_t value, char* target) {
  for (int index = DigitCount - 1; index >= 0; --index, value /= 10)
    target[index] = static_cast<char>('0' + value % 10);
}

}  // namespace

void AppendDate(int64_t epoch_days, std::string& output) {
  constexpr int64_t kMaxUnsignedYear = 9999;
  const CalendarDate date = ToCalendarDate(epoch_days);
  if (date.year < 0 || date.year > kMaxUnsignedYear) [[unlikely]] {
    fmt::format_to(std::back_inserter(output), "{:+05}-{:02}-{:02}", date.year, date.month, date.day);
    return;
  }
  char text[] = "yyyy-MM-dd";
  WriteDigits<4>(date.year, text);
  WriteDigits<2>(date.month, text + 5);
  WriteDigits<2>(date.day, text + 8);
  output.append(text, sizeof(text) - 1);
}

void AppendTimeOfDay(int64_t millis_of_day, std::string& output) {
  const auto seconds = static_cast<uint32_t>(millis_of_day / kMillisPerSecond);
  char text[] = "HH:mm:ss";
  WriteDigits<2>(seconds / 3600, text);
  WriteDigits<2>(seconds / 60 % 60, text + 3);
  WriteDigits<2>(seconds % 60, text + 6);
  output.append(text, sizeof(text) - 1);
}

void AppendSecondFraction(int64_t nanos_of_second, int min_digit_count, std::string& output) {
  if (nanos_of_second == 0 && min_digit_count == 0) return;
  char text[] = ".SSSSSSSSS";
  int digit_count = 9;
  WriteDigits<9>(nanos_of_second, text + 1);
  while (digit_count > min_digit_count && text[digit_count] == '0') --digit_count;
  output.append(text, digit_count + 1);
}

int64_t GetNanosOfSecond(Timestamp timestamp) {
  return FloorModulo(timestamp.millis, kMillisPerSecond) * 1'000'000 + timestamp.nanos;
}

void AppendTimestamp(Timestamp timestamp, char separator, int min_fraction_digit_count, std::string& output) {
  AppendDate(FloorDivide(timestamp.millis, kMillisPerDay), output);
  output.push_back(separator);
  AppendTimeOfDay(FloorModulo(timestamp.millis, kMillisPerDay), output);
  AppendSecondFraction(GetNanosOfSecond(timestamp), min_fraction_digit_count, output);
}

}  // namespace lockstep
