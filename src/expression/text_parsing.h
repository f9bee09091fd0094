#pragma once

#include <optional>
#include <string_view>

#include "types/value.h"

// The syntaxes that CAST accepts from a STRING. Each function returns std::nullopt where Flink throws.
namespace lockstep {

std::optional<bool> ParseBooleanText(std::string_view text);

// Allows surrounding spaces, and drops a fraction.
std::optional<int64_t> ParseIntegerText(std::string_view text);

std::optional<Int128> ParseDecimalText(std::string_view text, int precision, int scale);

// Returns days since 1970. The month and the day are optional, and text after a space is ignored.
std::optional<int64_t> ParseDateText(std::string_view text);

// Returns milliseconds since midnight.
std::optional<int64_t> ParseTimeText(std::string_view text);

// yyyy-MM-dd[ HH:mm:ss[.fraction]], truncated to `precision` fraction digits.
std::optional<Timestamp> ParseTimestampText(std::string_view text, int precision);

// Removes `character` if `text` starts with it.
inline bool ConsumeCharacter(std::string_view& text, char character) {
  if (!text.starts_with(character)) return false;
  text.remove_prefix(1);
  return true;
}

// Removes and returns up to `max_count` leading ASCII digits.
std::string_view ConsumeAsciiDigits(std::string_view& text, size_t max_count = std::string_view::npos);

// Requires only digits, at least one, and a value that fits in a Java int.
std::optional<int64_t> ParseUnsignedInt(std::string_view digits);

// The nanoseconds of up to 9 fraction digits.
int64_t ParseFractionNanos(std::string_view digits);

struct DateTimeFields {
  int64_t year = 1970;
  int64_t month = 1;
  int64_t day = 1;
  int64_t hour = 0;
  int64_t minute = 0;
  int64_t second = 0;
  int64_t nanos = 0;

  // As java.time's ResolverStyle.SMART: a day up to 31 is clamped to the month, and 24:00:00 is the next day.
  std::optional<Timestamp> Resolve(int precision) const;
};

}  // namespace lockstep
