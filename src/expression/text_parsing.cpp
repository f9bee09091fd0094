#include "expression/text_parsing.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <span>

#include "expression/numeric_conversion.h"
#include "expression/utf8.h"
#include "types/calendar.h"
#include "types/number_text.h"

namespace lockstep {
namespace {

std::string_view TrimCharacters(std::string_view text, std::string_view characters) {
  text.remove_prefix(std::min(text.find_first_not_of(characters), text.size()));
  return text.substr(0, text.find_last_not_of(characters) + 1);
}

// Returns whether the sign is '-'.
bool ConsumeOptionalSign(std::string_view& text) { return !ConsumeCharacter(text, '+') && ConsumeCharacter(text, '-'); }

// Flink's own parser for short text. Unlike BigDecimal it counts leading zeros against the precision, accepts text
// without digits, and ignores one stray character after the significand and one after the exponent.
std::optional<Int128> ParseShortDecimal(std::string_view text, int precision, int scale) {
  constexpr std::string_view kWhitespace = " \n\t";
  constexpr int kExponentLimit = 40;
  text.remove_prefix(std::min(text.find_first_not_of(kWhitespace), text.size()));
  const bool is_negative = ConsumeOptionalSign(text);
  if (text.empty()) return std::nullopt;
  const std::string_view integer_digits = ConsumeAsciiDigits(text);
  const std::string_view fraction_digits = ConsumeCharacter(text, '.') ? ConsumeAsciiDigits(text) : "";
  if (text.starts_with('.')) return std::nullopt;
  int exponent = 0;
  if (text.size() > 1 && (ConsumeCharacter(text, 'e') || ConsumeCharacter(text, 'E'))) {
    const bool is_exponent_negative = ConsumeOptionalSign(text);
    if (text.empty()) return std::nullopt;
    for (const char digit : ConsumeAsciiDigits(text)) {
      if (exponent < kExponentLimit) exponent = exponent * 10 + (digit - '0');
    }
    if (is_exponent_negative) exponent = -exponent;
  }
  if (text.find_first_not_of(kWhitespace, 1) != std::string_view::npos) return std::nullopt;
  const int text_scale = static_cast<int>(fraction_digits.size()) - exponent;
  if (std::ssize(integer_digits) + exponent + scale > precision) return std::nullopt;
  if (std::abs(text_scale - scale) > kMaxInt64DecimalPrecision) return std::nullopt;
  int64_t significand = 0;
  for (const std::string_view digits : {integer_digits, fraction_digits}) {
    for (const char digit : digits) significand = significand * 10 + (digit - '0');
  }
  return RescaleDecimal(is_negative ? -significand : significand, text_scale, kMaxDecimalPrecision, scale);
}

// Parses up to `fields.size()` numbers between separators, and leaves the others unchanged.
bool ParseSeparatedFields(std::string_view text, char separator, std::span<int64_t> fields) {
  for (int64_t& field : fields) {
    const size_t end = &field == &fields.back() ? std::string_view::npos : text.find(separator);
    const std::optional<int64_t> value = ParseUnsignedInt(TrimJavaWhitespace(text.substr(0, end)));
    if (!value) return false;
    field = *value;
    if (end == std::string_view::npos) break;
    text.remove_prefix(end + 1);
  }
  return true;
}

// Flink reads any other character as the digit 0, and rounds on the fourth character.
int64_t ParseFractionMillis(std::string_view text) {
  int64_t millis = 0;
  for (size_t index = 0; index < 3; ++index) {
    millis = millis * 10 + (index < text.size() && absl::ascii_isdigit(text[index]) ? text[index] - '0' : 0);
  }
  return millis + (text.size() > 3 && static_cast<uint8_t>(text[3]) >= '5');
}

// The pattern [MM][M]: two optional numbers, which must be equal if both are present.
bool ConsumeTimestampField(std::string_view& text, char separator, int64_t& field) {
  if (!ConsumeCharacter(text, separator)) return false;
  const std::string_view digits = ConsumeAsciiDigits(text);
  if (digits.empty()) return true;
  field = *ParseUnsignedInt(digits.substr(0, 2));
  return digits.size() <= 2 || ParseUnsignedInt(digits.substr(2)) == field;
}

}  // namespace

std::string_view ConsumeAsciiDigits(std::string_view& text, size_t max_count) {
  const std::string_view candidates = text.substr(0, max_count);
  const std::string_view digits(candidates.begin(), std::ranges::find_if_not(candidates, absl::ascii_isdigit));
  text.remove_prefix(digits.size());
  return digits;
}

std::optional<int64_t> ParseUnsignedInt(std::string_view digits) {
  uint32_t value = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), value);
  if (error != std::errc() || end != digits.end() || !std::in_range<int32_t>(value)) return std::nullopt;
  return value;
}

int64_t ParseFractionNanos(std::string_view digits) {
  return ParseUnsignedInt(digits).value_or(0) *
         static_cast<int64_t>(GetPowerOfTen(9 - static_cast<int>(digits.size())));
}

std::optional<bool> ParseBooleanText(std::string_view text) {
  const auto is_equal = [&](const char* word) { return absl::EqualsIgnoreCase({text.data(), text.size()}, word); };
  if (std::ranges::any_of(std::array{"true", "t", "yes", "y", "1"}, is_equal)) return true;
  if (std::ranges::any_of(std::array{"false", "f", "no", "n", "0"}, is_equal)) return false;
  return std::nullopt;
}

std::optional<int64_t> ParseIntegerText(std::string_view text) {
  text = TrimCharacters(text, " ");
  const bool is_negative = ConsumeOptionalSign(text);
  if (text.empty()) return std::nullopt;
  const std::string_view digits = ConsumeAsciiDigits(text);
  if (ConsumeCharacter(text, '.')) ConsumeAsciiDigits(text);
  uint64_t magnitude = 0;
  if (!text.empty() || std::from_chars(digits.begin(), digits.end(), magnitude).ec == std::errc::result_out_of_range ||
      magnitude > uint64_t{std::numeric_limits<int64_t>::max()} + is_negative) {
    return std::nullopt;
  }
  return static_cast<int64_t>(is_negative ? -magnitude : magnitude);
}

std::optional<Int128> ParseDecimalText(std::string_view text, int precision, int scale) {
  if (precision <= kMaxInt64DecimalPrecision && text.size() <= kMaxInt64DecimalPrecision) {
    return ParseShortDecimal(text, precision, scale);
  }
  Int128 value = 0;
  if (ParseDecimal(ConvertDigitsToAscii(TrimCharacters(text, " \n\t")), precision, scale, value) !=
      DecimalParseStatus::kOk)
    return std::nullopt;
  return value;
}

std::optional<int64_t> ParseDateText(std::string_view text) {
  if (!text.starts_with(' ')) text = text.substr(0, text.find(' '));
  std::array<int64_t, 3> fields = {0, 1, 1};
  if (!ParseSeparatedFields(text, '-', fields)) return std::nullopt;
  const auto [year, month, day] = fields;
  if (year > 9999 || month < 1 || month > 12 || day < 1 || day > GetDaysInMonth(year, static_cast<int>(month))) {
    return std::nullopt;
  }
  return ToEpochDays(year, static_cast<int>(month), day);
}

std::optional<int64_t> ParseTimeText(std::string_view text) {
  std::array<int64_t, 2> offset = {};
  const int64_t offset_sign = text.find('-') != std::string_view::npos ? -1 : 1;
  if (const size_t index = text.find(offset_sign < 0 ? '-' : '+'); index != std::string_view::npos) {
    if (!ParseSeparatedFields(text.substr(index + 1), ':', offset)) return std::nullopt;
    text = text.substr(0, index);
  }
  int64_t millis = 0;
  if (const size_t index = text.find('.'); index != std::string_view::npos) {
    if (std::ranges::count(text.substr(0, index), ':') != 2) return std::nullopt;
    millis = ParseFractionMillis(TrimJavaWhitespace(text.substr(index + 1)));
    text = text.substr(0, index);
  }
  std::array<int64_t, 3> fields = {};
  if (!ParseSeparatedFields(text, ':', fields) || fields[0] > 23 || fields[1] > 59 || fields[2] > 59)
    return std::nullopt;
  return static_cast<int32_t>((fields[0] + offset_sign * offset[0]) * kMillisPerHour +
                              (fields[1] + offset_sign * offset[1]) * kMillisPerMinute + fields[2] * kMillisPerSecond +
                              millis);
}

std::optional<Timestamp> ParseTimestampText(std::string_view text, int precision) {
  const bool has_sign = ConsumeCharacter(text, '+');
  const std::string_view year_digits = ConsumeAsciiDigits(text, 8);
  if (year_digits.size() < 4 || has_sign != (year_digits.size() > 4)) return std::nullopt;
  DateTimeFields fields{.year = *ParseUnsignedInt(year_digits)};
  if (!ConsumeTimestampField(text, '-', fields.month) || !ConsumeTimestampField(text, '-', fields.day))
    return std::nullopt;
  if (!text.empty()) {
    if (!ConsumeTimestampField(text, ' ', fields.hour) || !ConsumeTimestampField(text, ':', fields.minute) ||
        !ConsumeTimestampField(text, ':', fields.second)) {
      return std::nullopt;
    }
    if (ConsumeCharacter(text, '.')) fields.nanos = ParseFractionNanos(ConsumeAsciiDigits(text, 9));
  }
  return text.empty() ? fields.Resolve(precision) : std::nullopt;
}

std::optional<Timestamp> DateTimeFields::Resolve(int precision) const {
  const bool is_end_of_day = hour == 24 && minute == 0 && second == 0 && nanos == 0;
  if (year < 1 || month < 1 || month > 12 || day < 1 || day > 31 || (hour > 23 && !is_end_of_day) || minute > 59 ||
      second > 59) {
    return std::nullopt;
  }
  const auto month_number = static_cast<int>(month);
  const int64_t days = ToEpochDays(year, month_number, std::min<int64_t>(day, GetDaysInMonth(year, month_number)));
  const int64_t kept_nanos = nanos - nanos % static_cast<int64_t>(GetPowerOfTen(9 - precision));
  return Timestamp{days * kMillisPerDay + hour * kMillisPerHour + minute * kMillisPerMinute +
                       second * kMillisPerSecond + kept_nanos / kNanosPerMilli,
                   kept_nanos % kNanosPerMilli};
}

}  // namespace lockstep
