#include "expression/date_pattern.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <array>

#include "common/error.h"
#include "expression/date_fields.h"
#include "expression/numeric_conversion.h"
#include "expression/text_parsing.h"
#include "expression/utf8.h"
#include "types/timestamp_text.h"

namespace lockstep {
namespace {

using Token = DatePattern::Token;

constexpr std::array<std::string_view, 12> kMonthNames = {"January",   "February", "March",    "April",
                                                          "May",       "June",     "July",     "August",
                                                          "September", "October",  "November", "December"};
constexpr std::array<std::string_view, 7> kDayNames = {"Monday", "Tuesday",  "Wednesday", "Thursday",
                                                       "Friday", "Saturday", "Sunday"};
constexpr size_t kShortNameSize = 3;

void AppendLiteral(char character, std::vector<Token>& tokens) {
  if (tokens.empty() || tokens.back().letter != 0) tokens.emplace_back();
  tokens.back().text += character;
}

std::vector<Token> Tokenize(std::string_view pattern, std::string_view reserved_characters) {
  std::vector<Token> tokens;
  bool is_quoted = false;
  for (size_t index = 0; index < pattern.size(); ++index) {
    const char character = pattern[index];
    if (pattern.substr(index).starts_with("''")) {
      AppendLiteral(pattern[index++], tokens);
    } else if (character == '\'') {
      is_quoted = !is_quoted;
    } else if (is_quoted ||
               (!absl::ascii_isalpha(character) && reserved_characters.find(character) == std::string::npos)) {
      AppendLiteral(character, tokens);
    } else if (index > 0 && pattern[index - 1] == character) {
      ++tokens.back().count;
    } else {
      tokens.push_back({character, 1});
    }
  }
  if (is_quoted) throw PlanError("the date pattern '{}' has an unterminated quote", pattern);
  return tokens;
}

// The greatest supported repetition of `letter`, or 0.
size_t GetMaxCount(char letter, bool is_legacy, bool is_parse) {
  const auto is_one_of = [&](std::string_view letters) { return letters.find(letter) != std::string_view::npos; };
  if (is_one_of("dHms")) return 2;
  if (is_one_of("yM")) return 4;
  if (letter == 'S') return 9;
  if (is_parse) return 0;
  if (is_one_of("hkK")) return 2;
  if (letter == 'E') return 4;
  if (letter == 'a') return 1;
  if (is_legacy) return 0;
  return letter == 'u' ? 4 : letter == 'D' ? 3 : letter == 'Q' ? 2 : 0;
}

void AppendNumber(int64_t value, size_t width, std::string& output) {
  const fmt::format_int digits(value);
  for (; width > digits.size(); --width) output += '0';
  for (const char digit : std::string_view(digits.data(), digits.size())) output += digit;
}

void AppendYear(int64_t year, size_t count, bool is_legacy, std::string& output) {
  if (count == 2) return AppendNumber(std::abs(year) % 100, count, output);
  if (year < 0 || (count == 4 && year > 9999 && !is_legacy)) output += year < 0 ? '-' : '+';
  AppendNumber(std::abs(year), count, output);
}

std::string_view AbbreviateName(std::string_view name, size_t count) {
  return count > kShortNameSize ? name : name.substr(0, kShortNameSize);
}

bool IsNumericToken(const Token& token) { return token.letter != 0 && (token.letter != 'M' || token.count <= 2); }

int64_t& GetField(DateTimeFields& fields, char letter) {
  const std::array members = {&fields.year,   &fields.month,  &fields.day,  &fields.hour,
                              &fields.minute, &fields.second, &fields.nanos};
  return *members[std::string_view("yMdHmsS").find(letter)];
}

std::optional<int64_t> ConsumeMonthName(std::string_view& text, size_t count, bool ignores_case) {
  for (size_t index = 0; index < kMonthNames.size(); ++index) {
    const std::string name(AbbreviateName(kMonthNames[index], count));
    if (ignores_case ? absl::StartsWithIgnoreCase({text.data(), text.size()}, name) : text.starts_with(name)) {
      text.remove_prefix(name.size());
      return index + 1;
    }
  }
  return std::nullopt;
}

std::optional<int64_t> ConsumeJavaTimeField(std::string_view& text, const Token& token) {
  if (!IsNumericToken(token)) return ConsumeMonthName(text, token.count, false);
  const bool is_variable = token.count == 1 && token.letter != 'S';
  const std::string_view digits = ConsumeAsciiDigits(text, is_variable ? 19 : token.count);
  if (digits.size() < token.count) return std::nullopt;
  if (token.letter == 'S') return ParseFractionNanos(digits);
  const std::optional<int64_t> value = ParseUnsignedInt(digits);
  return token.letter == 'y' && token.count == 2 ? *value + 2000 : value;
}

// A number takes as many digits as there are, unless another number follows it directly in the pattern.
std::optional<int64_t> ConsumeLegacyField(std::string_view& text, const Token& token, bool precedes_number) {
  if (!IsNumericToken(token)) {
    const std::optional<int64_t> month = ConsumeMonthName(text, kShortNameSize + 1, true);
    return month ? month : ConsumeMonthName(text, kShortNameSize, true);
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

DatePattern::DatePattern(std::string_view pattern, Dialect dialect, Purpose purpose)
    : dialect_(dialect), tokens_(Tokenize(pattern, dialect == Dialect::kLegacy ? "" : "[]{}#")) {
  const bool is_legacy = dialect == Dialect::kLegacy;
  const bool is_parse = purpose == Purpose::kParse;
  for (size_t index = 0; index < tokens_.size(); ++index) {
    const Token& token = tokens_[index];
    bool is_supported = token.count <= GetMaxCount(token.letter, is_legacy, is_parse);
    if (is_parse && token.letter != 0) {
      const bool precedes_number = index + 1 < tokens_.size() && IsNumericToken(tokens_[index + 1]);
      // SimpleDateFormat places a two-digit year relative to the current date.
      is_supported &= token.letter != 'y' || token.count == 4 || (token.count == 2 && !is_legacy);
      is_supported &= is_legacy || token.count > 1 || !precedes_number;
      is_supported &= std::ranges::count(tokens_, token.letter, &Token::letter) == 1;
    }
    if (!is_supported) {
      throw PlanError("'{}' is not supported in the date pattern '{}'", std::string(token.count, token.letter),
                      pattern);
    }
  }
}

void DatePattern::Format(Timestamp local_time, std::string& output) const {
  const bool is_legacy = dialect_ == Dialect::kLegacy;
  const int64_t days = FloorDivide(local_time.millis, kMillisPerDay);
  const int64_t millis = FloorModulo(local_time.millis, kMillisPerDay);
  const int64_t hour = millis / kMillisPerHour;
  const CalendarDate date = is_legacy ? ToHybridDate(days) : ToCalendarDate(days);
  for (const auto& [letter, count, text] : tokens_) {
    const auto append = [&, width = count](int64_t value) { AppendNumber(value, width, output); };
    // clang-format off
    switch (letter) {
      case 'y': AppendYear(date.year > 0 ? date.year : 1 - date.year, count, is_legacy, output); break;
      case 'u': AppendYear(date.year, count, is_legacy, output); break;
      case 'Q': append((date.month + 2) / 3); break;
      case 'M': count <= 2 ? append(date.month) : void(output += AbbreviateName(kMonthNames[date.month - 1], count)); break;
      case 'D': append(GetDayOfYear(days)); break;
      case 'd': append(date.day); break;
      case 'E': output += AbbreviateName(kDayNames[GetIsoDayOfWeek(days) - 1], count); break;
      case 'a': output += hour < 12 ? "AM" : "PM"; break;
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
      default: output += text;
    }
    // clang-format on
  }
}

std::optional<Timestamp> DatePattern::Parse(std::string_view text) const {
  const bool is_legacy = dialect_ == Dialect::kLegacy;
  const std::string converted_text = is_legacy && !IsAscii(text) ? ConvertDigitsToAscii(text) : "";
  if (!converted_text.empty()) text = converted_text;
  DateTimeFields fields;
  for (size_t index = 0; index < tokens_.size(); ++index) {
    const Token& token = tokens_[index];
    if (token.letter == 0) {
      if (!text.starts_with(token.text)) return std::nullopt;
      text.remove_prefix(token.text.size());
      continue;
    }
    const bool precedes_number = index + 1 < tokens_.size() && tokens_[index + 1].letter != 0;
    const std::optional<int64_t> value =
        is_legacy ? ConsumeLegacyField(text, token, precedes_number) : ConsumeJavaTimeField(text, token);
    if (!value) return std::nullopt;
    GetField(fields, token.letter) = *value;
  }
  if (is_legacy) return ResolveLeniently(fields);
  return text.empty() ? fields.Resolve(3) : std::nullopt;
}

}  // namespace lockstep
