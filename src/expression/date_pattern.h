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
  };

  // Throws PlanError for a pattern that is invalid, or whose Java result is not reproduced for `purpose`.
  DatePattern(std::string_view pattern, Dialect dialect, Purpose purpose);

  void Format(Timestamp local_time, std::string& output) const;

  // Returns the local time with millisecond precision, or std::nullopt if `text` does not match.
  std::optional<Timestamp> Parse(std::string_view text) const;

 private:
  Dialect dialect_;
  std::vector<Token> tokens_;
};

}  // namespace lockstep
