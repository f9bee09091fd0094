#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "types/value.h"

// Dates and times as the java.time formatters of Flink's JSON and CSV formats parse and print them.
namespace lockstep {

struct TimestampSyntax {
  bool is_iso_8601 = false;  // 'T' instead of a space, and optional seconds.
  bool has_zone = false;     // A final 'Z'.
};

// The parsers return std::nullopt where Java throws.
std::optional<int64_t> ParseIsoDate(std::string_view text);
// java.sql.Date.valueOf: the month and the day may have one digit, and a day past the month's end rolls over.
std::optional<int64_t> ParseJdbcDate(std::string_view text);
// Returns milliseconds since midnight.
std::optional<int64_t> ParseTimeOfDay(std::string_view text, bool is_iso_8601);
std::optional<Timestamp> ParseFormattedTimestamp(std::string_view text, TimestampSyntax syntax);

// The writers store at most this many bytes at `output`, and return the end of the text.
inline constexpr size_t kMaxTimeTextSize = 48;
char* WriteIsoDate(int64_t epoch_days, char* output);
char* WriteTimeOfDay(int64_t nanos_of_day, char* output);  // Throws JobError outside a day.

// Writes timestamps, and remembers the text of the last date.
class TimestampWriter {
 public:
  explicit TimestampWriter(TimestampSyntax syntax) : syntax_(syntax) {}

  char* Write(const Timestamp& timestamp, char* output);

 private:
  TimestampSyntax syntax_;
  std::optional<int64_t> epoch_days_;
  char date_text_[16] = {};
  size_t date_size_ = 0;
};

}  // namespace lockstep
