#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <span>

#include "common/error.h"
#include "expression/date_fields.h"
#include "expression/date_names.h"
#include "expression/date_pattern.h"
#include "expression/numeric_conversion.h"
#include "expression/text_parsing.h"
#include "expression/utf8.h"

namespace lockstep {
namespace {

using Token = DatePattern::Token;

constexpr int64_t kMaxOffsetMs = 18 * kMillisPerHour;

// The values that a text has given so far.
struct ParsedFields : DateTimeFields {
  int64_t week_based_year = 0;  // Flink ignores it when java.time parses it without a week.
  int64_t week = 1;
  int64_t day_of_week = 0;
  int64_t half_day = 1;  // 1 for AM and 2 for PM.
  int64_t offset_ms = 0;
  uint64_t letter_mask = 0;

  void SetField(char letter, int64_t value) {
    letter_mask |= uint64_t{1} << (letter - 'A');
    // clang-format off
    switch (letter) {
      case 'y': case 'u': year = value; break;
      case 'Y': week_based_year = value; break;
      case 'w': week = value; break;
      case 'M': case 'L': month = value; break;
      case 'd': case 'D': day = value; break;
      case 'E': day_of_week = value; break;
      case 'a': half_day = value; break;
      case 'H': case 'k': case 'K': case 'h': hour = value; break;
      case 'm': minute = value; break;
      case 's': second = value; break;
      case 'S': case 'n': nanos = value; break;
      default: offset_ms = value;
    }
    // clang-format on
  }

  bool HasAny(std::string_view letters) const {
    return std::ranges::any_of(letters, [&](char letter) { return (letter_mask >> (letter - 'A') & 1) != 0; });
  }

  void NormalizeClockHour() {
    if ((HasAny("k") && hour == 24) || (HasAny("h") && hour == 12)) hour = 0;
  }
};

bool ConsumeText(std::string_view& text, std::string_view prefix, bool ignores_case = false) {
  const bool matches = ignores_case
                           ? absl::StartsWithIgnoreCase({text.data(), text.size()}, {prefix.data(), prefix.size()})
                           : text.starts_with(prefix);
  if (matches) text.remove_prefix(prefix.size());
  return matches;
}

// Returns the name's number, from 1.
std::optional<int64_t> ConsumeName(std::string_view& text, char letter, size_t count, bool ignores_case) {
  using Names = std::span<const std::string_view>;
  const Names names = letter == 'E' ? Names(kDayNames) : letter == 'a' ? Names(kHalfDayNames) : Names(kMonthNames);
  for (size_t index = 0; index < names.size(); ++index) {
    if (ConsumeText(text, AbbreviateName(names[index], count), ignores_case)) return index + 1;
  }
  return std::nullopt;
}

// Reads a sign, and from `min_part_count` to `max_part_count` of the hours, minutes and seconds, of two digits each.
std::optional<int64_t> ConsumeOffset(std::string_view& text, std::string_view separator, int min_part_count,
                                     int max_part_count, size_t min_hour_size = 2) {
  const bool is_negative = ConsumeCharacter(text, '-');
  if (!is_negative && !ConsumeCharacter(text, '+')) return std::nullopt;
  int64_t offset_ms = 0;
  int part_count = 0;
  for (int64_t unit = kMillisPerHour; part_count < max_part_count; ++part_count, unit /= 60) {
    std::string_view rest = text;
    if (part_count > 0 && !ConsumeText(rest, separator)) break;
    const std::string_view digits = ConsumeAsciiDigits(rest, 2);
    if (digits.size() < (part_count == 0 ? min_hour_size : 2)) break;
    const int64_t value = *ParseUnsignedInt(digits);
    if (value > (part_count == 0 ? 23 : 59)) break;
    offset_ms += value * unit;
    text = rest;
  }
  if (part_count < min_part_count) return std::nullopt;
  return is_negative ? -offset_ms : offset_ms;
}

std::optional<int64_t> ConsumeJavaTimeOffset(std::string_view& text, const Token& token) {
  const size_t count = token.letter == 'Z' && token.count <= 3 ? 2 : token.count;
  const bool has_colons = count == 3 || count == 5;
  const bool accepts_z = token.letter == 'X' || (token.letter == 'Z' && has_colons);
  if (ConsumeText(text, accepts_z ? "Z" : count == 1 ? "+00" : has_colons ? "+00:00" : "+0000")) return 0;
  return ConsumeOffset(text, has_colons ? ":" : "", count == 1 ? 1 : 2, count <= 3 ? 2 : 3);
}

void RefuseZoneName(std::string_view text) {
  if (text.size() >= 2 && absl::ascii_isalpha(text[0]) && absl::ascii_isalpha(text[1])) {
    throw JobError("the time zone name in '{}' is not supported: only GMT, UTC and offsets are", GetPrefix(text, 200));
  }
}

std::optional<int64_t> ConsumeZoneId(std::string_view& text) {
  const bool has_prefix = ConsumeText(text, "UTC") || ConsumeText(text, "GMT");
  if (!has_prefix) RefuseZoneName(text);
  if (!has_prefix && ConsumeCharacter(text, 'Z')) return 0;
  std::string_view rest = text;
  const std::optional<int64_t> offset_ms = ConsumeOffset(rest, ":", 2, 3);
  if (!offset_ms) return has_prefix ? std::optional<int64_t>(0) : std::nullopt;
  text = rest;
  return std::abs(*offset_ms) <= kMaxOffsetMs ? offset_ms : std::nullopt;
}

std::optional<int64_t> ConsumeLocalizedOffset(std::string_view& text, bool is_full) {
  if (!ConsumeText(text, "GMT")) return std::nullopt;
  if (!text.starts_with('+') && !text.starts_with('-')) return 0;
  return is_full ? ConsumeOffset(text, ":", 2, 3) : ConsumeOffset(text, ":", 1, 3, 1);
}

std::optional<int64_t> ConsumeJavaTimeField(std::string_view& text, const Token& token) {
  if (token.padded_width > 0) {
    if (text.size() < token.padded_width) return std::nullopt;
    std::string_view field = text.substr(0, token.padded_width);
    text.remove_prefix(field.size());
    field.remove_prefix(std::min(field.find_first_not_of(' '), field.size()));
    const std::optional<int64_t> value = ConsumeJavaTimeField(field, {token.letter, token.count});
    return field.empty() ? value : std::nullopt;
  }
  if (token.IsOneOf("zV")) return ConsumeZoneId(text);
  if (token.letter == 'O' || (token.letter == 'Z' && token.count == 4))
    return ConsumeLocalizedOffset(text, token.count == 4);
  if (token.IsOneOf("XxZ")) return ConsumeJavaTimeOffset(text, token);
  if (!token.IsParsedNumber()) return ConsumeName(text, token.letter, token.count, false);
  const bool is_negative = token.IsOneOf("uY") && token.count == 4 && ConsumeCharacter(text, '-');
  const bool is_variable = (token.count == 1 && token.letter != 'S') || token.letter == 'n';
  const std::string_view digits = ConsumeAsciiDigits(text, is_variable ? 19 : token.letter == 'D' ? 3 : token.count);
  if (digits.size() < token.count) return std::nullopt;
  if (token.letter == 'S') return ParseFractionNanos(digits);
  const std::optional<int64_t> value = ParseUnsignedInt(digits);
  if (is_negative) return value == 0 ? std::nullopt : std::optional(-*value);
  return token.IsOneOf("yu") && token.count == 2 ? *value + 2000 : value;
}

// As ResolverStyle.SMART, followed by Flink's defaults for the fields that remain unset.
std::optional<DatePattern::ParsedTime> ResolveJavaTime(ParsedFields fields) {
  const bool has_date = fields.HasAny("yu") && (fields.HasAny("D") || (fields.HasAny("ML") && fields.HasAny("d")));
  const bool has_time = fields.HasAny("Hka") && (fields.HasAny("m") || !fields.HasAny("s")) &&
                        (fields.HasAny("s") || !fields.HasAny("Sn"));
  if (fields.nanos >= kMillisPerSecond * kNanosPerMilli) return std::nullopt;
  if (has_date && has_time && std::abs(fields.offset_ms) > kMaxOffsetMs) return std::nullopt;
  fields.NormalizeClockHour();
  if (fields.HasAny("hK")) {
    if (fields.hour > 11 && fields.HasAny("ha")) return std::nullopt;
    // Without AM or PM there is no hour of the day, and Flink takes 0.
    fields.hour = fields.HasAny("a") ? fields.hour + 12 * (fields.half_day - 1) : 0;
  } else if (has_time && fields.HasAny("a") && fields.hour % 24 / 12 != fields.half_day - 1) {
    return std::nullopt;
  }
  std::optional<Timestamp> time =
      DateTimeFields{.hour = fields.hour, .minute = fields.minute, .second = fields.second, .nanos = fields.nanos}
          .Resolve(3);
  const int64_t max_day = fields.HasAny("D") ? GetDayOfYear(ToEpochDays(fields.year, 12, 31)) : 31;
  if (!time || (fields.HasAny("y") && fields.year < 1)) return std::nullopt;
  if (fields.month < 1 || fields.month > 12 || fields.day < 1 ||
      fields.day > (has_date ? max_day : GetDaysInMonth(fields.year, static_cast<int>(fields.month)))) {
    return has_date ? std::nullopt : std::optional(DatePattern::ParsedTime{.is_valid = false});
  }
  const auto month = static_cast<int>(fields.month);
  const int64_t day =
      fields.HasAny("D") ? fields.day : std::min<int64_t>(fields.day, GetDaysInMonth(fields.year, month));
  const int64_t days = ToEpochDays(fields.year, month, 1) + day - 1;
  if (has_date && fields.HasAny("E") && fields.day_of_week != GetIsoDayOfWeek(days)) return std::nullopt;
  // 24:00 advances only a whole date.
  time->millis = days * kMillisPerDay + (has_date ? time->millis : time->millis % kMillisPerDay);
  return DatePattern::ParsedTime{*time};
}

std::optional<int64_t> ConsumeLegacyOffset(std::string_view& text, const Token& token) {
  if (token.letter == 'X') {
    const int part_count = token.count == 1 ? 1 : 2;
    return ConsumeCharacter(text, 'Z') ? 0 : ConsumeOffset(text, token.count == 3 ? ":" : "", part_count, part_count);
  }
  if (ConsumeText(text, "GMT", true))
    return text.starts_with('+') || text.starts_with('-') ? ConsumeOffset(text, ":", 2, 2, 1) : 0;
  if (ConsumeText(text, "UTC", true)) return 0;
  RefuseZoneName(text);
  return ConsumeOffset(text, "", 2, 2);
}

// A number takes as many digits as there are, unless another number follows it directly in the pattern.
std::optional<int64_t> ConsumeLegacyField(std::string_view& text, const Token& token, bool precedes_number) {
  if (!token.IsParsedNumber()) {
    if (token.IsOneOf("XzZ")) {
      text.remove_prefix(std::min(text.find_first_not_of(" \t"), text.size()));
      return ConsumeLegacyOffset(text, token);
    }
    const std::optional<int64_t> number = ConsumeName(text, token.letter, kFullNameCount, true);
    return number ? number : ConsumeName(text, token.letter, kShortNameCount, true);
  }
  if (precedes_number && text.size() < token.count) return std::nullopt;
  const std::string_view field = precedes_number ? text.substr(0, token.count) : text;
  std::string_view rest = field.substr(std::min(field.find_first_not_of(" \t"), field.size()));
  const bool is_negative = rest.starts_with('-');
  rest.remove_prefix(is_negative);
  const std::string_view digits = ConsumeAsciiDigits(rest);
  if (digits.empty()) return std::nullopt;
  text.remove_prefix(field.size() - rest.size());
  uint32_t magnitude = 0;
  for (const char digit : digits) magnitude = magnitude * 10 + (digit - '0');
  return static_cast<int32_t>(is_negative ? -magnitude : magnitude);
}

// A field beyond its range carries into the next greater one. SimpleDateFormat reads 'S' as milliseconds.
Timestamp ResolveLeniently(const DateTimeFields& fields) {
  const int64_t millis =
      fields.hour * kMillisPerHour + fields.minute * kMillisPerMinute + fields.second * kMillisPerSecond + fields.nanos;
  const int64_t days = FromHybridDate(fields.year + FloorDivide(fields.month - 1, 12),
                                      static_cast<int>(FloorModulo(fields.month - 1, 12)) + 1,
                                      fields.day + FloorDivide(millis, kMillisPerDay));
  return {AddWrapping(MultiplyWrapping(days, kMillisPerDay), FloorModulo(millis, kMillisPerDay))};
}

}  // namespace

std::optional<DatePattern::ParsedTime> DatePattern::ParseJavaTime(std::string_view text) const {
  ParsedFields fields;
  std::vector<std::pair<std::string_view, ParsedFields>> section_starts;  // Of the open optional sections.
  for (size_t index = 0; index < tokens_.size(); ++index) {
    const Token& token = tokens_[index];
    if (token.IsOneOf("[]")) {
      token.letter == '[' ? section_starts.push_back({text, fields}) : section_starts.pop_back();
    } else if (const auto value = token.letter != 0 ? ConsumeJavaTimeField(text, token) : std::nullopt) {
      fields.SetField(token.letter, *value);
    } else if (token.letter != 0 || !ConsumeText(text, token.text)) {
      if (section_starts.empty()) return std::nullopt;
      std::tie(text, fields) = section_starts.back();
      section_starts.pop_back();
      for (int depth = 1; depth > 0 && ++index < tokens_.size();) {
        depth += (tokens_[index].letter == '[') - (tokens_[index].letter == ']');
      }
    }
  }
  return text.empty() ? ResolveJavaTime(fields) : std::nullopt;
}

std::optional<DatePattern::ParsedTime> DatePattern::ParseLegacy(std::string_view text) const {
  const std::string converted_text = IsAscii(text) ? "" : ConvertDigitsToAscii(text);
  if (!converted_text.empty()) text = converted_text;
  ParsedFields fields;
  for (size_t index = 0; index < tokens_.size(); ++index) {
    const Token& token = tokens_[index];
    if (token.letter == 0) {
      if (!ConsumeText(text, token.text)) return std::nullopt;
      continue;
    }
    const bool precedes_number = index + 1 < tokens_.size() && tokens_[index + 1].IsParsedNumber();
    const std::optional<int64_t> value = ConsumeLegacyField(text, token, precedes_number);
    if (!value) return std::nullopt;
    fields.SetField(token.letter, *value);
  }
  fields.NormalizeClockHour();
  if (fields.HasAny("hK")) fields.hour += 12 * (fields.half_day - 1);
  if (fields.HasAny("Y")) {  // A week date replaces the month and the day.
    const int64_t first_day = FromHybridDate(fields.week_based_year, 1, 1);
    const CalendarDate date = ToHybridDate(GetWeekStart(first_day) + 7 * (fields.week - 1) + fields.day_of_week % 7);
    std::tie(fields.year, fields.month, fields.day) = std::tuple(date.year, date.month, date.day);
  }
  return ParsedTime{ResolveLeniently(fields), fields.HasAny("XzZ") ? std::optional(fields.offset_ms) : std::nullopt};
}

}  // namespace lockstep
