#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "types/value.h"

namespace lockstep {

// A Java date and time pattern such as 'yyyy-MM-dd HH:mm:ss', with English names. Immutable and thread-safe.
class DatePattern {
 public:
  enum class Dialect {
    kJavaTime,  // java.time.format.DateTimeFormatter.
    kLegacy,    // java.text.SimpleDateFormat, which is lenient and uses the Julian calendar before 1582-10-15.
  };
  enum class Purpose { kFormat, kParse };

  // A run of one pattern letter, or literal text if `letter` is 0.
  struct Token {
    char letter = 0;
    size_t count = 0;
    std::string text;
    size_t padded_width = 0;  // The number of letters 'p' before it.

    bool IsOneOf(std::string_view letters) const { return letters.find(letter) != std::string_view::npos; }
    bool IsParsedNumber() const { return IsOneOf("yuYwdDHkKhmsSn") || (IsOneOf("ML") && count <= 2); }
  };

  struct ParsedTime {
    Timestamp local_time;              // With millisecond precision.
    std::optional<int64_t> offset_ms;  // Only for kLegacy, since Flink ignores an offset that java.time has parsed.
    bool is_valid = true;  // False if the text has only part of a date, and Flink's defaults complete it to none.
  };

  // Throws PlanError for a pattern that is invalid, or whose Java result is not reproduced for `purpose`.
  DatePattern(std::string_view pattern, Dialect dialect, Purpose purpose);

  void Format(Timestamp local_time, std::string& output, int64_t offset_ms = 0) const;

  // Returns std::nullopt if `text` does not match. Throws JobError for the name of a time zone.
  std::optional<ParsedTime> Parse(std::string_view text) const {
    return dialect_ == Dialect::kLegacy ? ParseLegacy(text) : ParseJavaTime(text);
  }
  bool CanParseFail() const { return CountTokens(dialect_ == Dialect::kLegacy ? "zZ" : "zV") > 0; }

 private:
  int64_t CountTokens(std::string_view letters) const;
  std::string_view FindParseRestriction(size_t token_index, bool is_optional) const;
  std::optional<ParsedTime> ParseJavaTime(std::string_view text) const;
  std::optional<ParsedTime> ParseLegacy(std::string_view text) const;

  Dialect dialect_;
  std::vector<Token> tokens_;
};

}  // namespace lockstep
