#include <absl/strings/ascii.h>

#include <algorithm>

#include "expression/date_fields.h"
#include "expression/date_pattern.h"
#include "expression/function_registry.h"
#include "expression/numeric_conversion.h"
#include "expression/text_parsing.h"
#include "types/number_text.h"

// Conversions between dates or times and text or epoch numbers.
namespace lockstep {
namespace {

using enum DatePattern::Dialect;
using enum DatePattern::Purpose;

constexpr const char* kDefaultPattern = "yyyy-MM-dd HH:mm:ss";
constexpr int kPrecision = 3;
constexpr int64_t kMinEpochMillis = ToEpochDays(0, 1, 1) * kMillisPerDay;
constexpr int64_t kMaxEpochMillis = ToEpochDays(10'000, 1, 1) * kMillisPerDay - 1;

// Unlike java.time, SimpleDateFormat reads a repeated local time as its second occurrence.
std::optional<int64_t> ParseLegacyInstant(const DatePattern& pattern, const TimeZone& zone, std::string_view text) {
  const std::optional<DatePattern::ParsedTime> parsed = pattern.Parse(text);
  if (!parsed) return std::nullopt;
  const Timestamp* time = &parsed->local_time;
  if (parsed->offset_ms) return SubtractWrapping(time->millis, *parsed->offset_ms);
  // The history of java.util.TimeZone starts at the beginning of 1900 in UTC.
  if (time->millis < zone.ToLocalTime(ToEpochDays(1900, 1, 1) * kMillisPerDay)) {
    constexpr int64_t kInstantBeforeHistory = ToEpochDays(1899, 1, 1) * kMillisPerDay;
    return SubtractWrapping(time->millis, zone.ToLegacyLocalTime(kInstantBeforeHistory) - kInstantBeforeHistory);
  }
  const int64_t next_day = AddWrapping(time->millis, kMillisPerDay);
  const int64_t with_later_offset = SubtractWrapping(zone.ToInstant(next_day), kMillisPerDay);
  return zone.ToLocalTime(with_later_offset) == time->millis ? with_later_offset : zone.ToInstant(time->millis);
}

// java.sql.Timestamp.valueOf and java.sql.Date.valueOf, which Flink tries when text does not match the pattern.
std::optional<Timestamp> ParseJdbcTimestamp(std::string_view text) {
  static const DatePattern kDatePattern("yyyy-MM-dd", kLegacy, kParse);
  static const DatePattern kTimestampPattern(kDefaultPattern, kLegacy, kParse);
  // Each field is read by Integer.parseInt, for which a plus sign equals a leading zero.
  std::string unsigned_text(TrimJavaWhitespace(text));
  for (size_t index = 0; (index = unsigned_text.find('+', index)) != std::string::npos; ++index) {
    const bool starts_field =
        index == 0 || std::string_view("- :").find(unsigned_text[index - 1]) != std::string_view::npos;
    if (starts_field && absl::ascii_isdigit(unsigned_text[index + 1])) unsigned_text[index] = '0';
  }
  std::string_view rest = text = unsigned_text;
  const auto consume_field = [&](size_t max_size, int64_t min_value, int64_t max_value, std::string_view separator) {
    if (min_value < 0) ConsumeCharacter(rest, '-');
    const std::optional<int64_t> value = ParseUnsignedInt(ConsumeAsciiDigits(rest, max_size));
    if (!value || *value < min_value || *value > max_value || !rest.starts_with(separator)) return false;
    rest.remove_prefix(separator.size());
    return true;
  };
  if (text.find('-') != 4 || !consume_field(4, 0, 9999, "-") || !consume_field(2, 1, 12, "-") ||
      !consume_field(2, 1, 31, "")) {
    return std::nullopt;
  }
  const std::optional<DatePattern::ParsedTime> time = (rest.empty() ? kDatePattern : kTimestampPattern).Parse(text);
  int64_t nanos = 0;
  if (!rest.empty()) {
    constexpr int64_t kMax = std::numeric_limits<int32_t>::max();
    rest.remove_prefix(1);
    if (!time || !consume_field(10, -kMax, kMax, ":") || !consume_field(10, -kMax, kMax, ":") ||
        !consume_field(10, -kMax, kMax, "")) {
      return std::nullopt;
    }
    if (rest.size() > 1 && rest.front() == '.')
      nanos = ParseFractionNanos(ConsumeAsciiDigits(rest = rest.substr(1), 9));
    if (!rest.empty()) return std::nullopt;
  }
  const CalendarDate date = ToHybridDate(FloorDivide(time->local_time.millis, kMillisPerDay));
  const int64_t days = ToEpochDays(date.year > 0 ? date.year : 1 - date.year, date.month, date.day);
  return Timestamp{days * kMillisPerDay + FloorModulo(time->local_time.millis, kMillisPerDay) + nanos / kNanosPerMilli,
                   nanos % kNanosPerMilli};
}

auto CreateTimestampParser(const FunctionCall& call) {
  return [pattern = DatePattern(call.GetConstantString(1, "pattern"), kJavaTime, kParse)](std::string_view text,
                                                                                          StringRef /*pattern*/) {
    const std::optional<DatePattern::ParsedTime> time = pattern.Parse(text);
    if (!time) return ParseJdbcTimestamp(text);
    return time->is_valid ? std::optional(time->local_time) : std::nullopt;
  };
}

TimeZone GetConstantZone(const FunctionCall& call, size_t index) {
  return TimeZone::Load(call.GetConstantString(index, "time zone"));
}

// Successive rows mostly have the same second. `pattern` is that of `pattern_text`, and shows no fraction of a second.
void FormatSecond(const DatePattern& pattern, std::string_view pattern_text, int64_t local_time, std::string& output) {
  thread_local struct {
    std::string pattern_text;
    int64_t second = 0;
    std::string text;
  } last;
  const int64_t second = FloorDivide(local_time, kMillisPerSecond);
  if (last.second != second || last.pattern_text != pattern_text) {
    pattern.Format({local_time}, output);
    last.pattern_text = pattern_text;
    last.second = second;
    last.text = output;
  } else {
    output = last.text;
  }
}

ExpressionPtr ResolveDateFormat(FunctionCall& call) {
  call.RequireArguments({TypeFamily::kAny, TypeFamily::kString});
  const std::string& pattern_text = call.GetConstantString(1, "pattern");
  if (call.GetType(0).IsTimestamp()) {
    const TimeZone zone = call.GetType(0).kind == TypeKind::kTimestampLtz ? call.time_zone : TimeZone();
    const bool shows_fraction = pattern_text.find_first_of("SnNA") != std::string::npos;
    return call.Bind(TypeKind::kString, [=, pattern = DatePattern(pattern_text, kJavaTime, kFormat)](
                                            Timestamp time, StringRef /*pattern*/, std::string& output) {
      if (!shows_fraction) return FormatSecond(pattern, pattern_text, zone.ToLocalTime(time.millis), output);
      pattern.Format({zone.ToLocalTime(time.millis), time.nanos}, output);
    });
  }
  call.RequireFamily(0, TypeFamily::kString);
  return call.Bind(TypeKind::kString, [source = DatePattern(kDefaultPattern, kLegacy, kParse),
                                       target = DatePattern(pattern_text, kLegacy, kFormat)](
                                          std::string_view text, StringRef /*pattern*/, std::string& output) {
    const std::optional<DatePattern::ParsedTime> time = source.Parse(text);
    if (time) target.Format(time->local_time, output);
    return time.has_value();
  });
}

ExpressionPtr ResolveFromUnixTime(FunctionCall& call) {
  call.RequireArguments({TypeFamily::kInteger, TypeFamily::kString}, 1);
  call.SetDefault(1, {std::string(kDefaultPattern)}, TypeKind::kString);
  const auto format = [zone = call.time_zone,
                       pattern = DatePattern(call.GetConstantString(1, "pattern"), kLegacy, kFormat)](
                          int64_t seconds, StringRef /*pattern*/, std::string& output) {
    const int64_t instant = MultiplyWrapping(seconds, kMillisPerSecond);
    const int64_t local_time = zone.ToLegacyLocalTime(instant);
    pattern.Format({local_time}, output, SubtractWrapping(local_time, instant));
  };
  return call.Bind(TypeKind::kString, format);
}

ExpressionPtr ResolveUnixTimestamp(FunctionCall& call) {
  if (call.size() == 0) throw PlanError("UNIX_TIMESTAMP() is not supported: its result is not determined by the input");
  call.RequireArguments({TypeFamily::kString, TypeFamily::kString}, 1);
  call.SetDefault(1, {std::string(kDefaultPattern)}, TypeKind::kString);
  const DatePattern pattern(call.GetConstantString(1, "pattern"), kLegacy, kParse);
  const auto parse = [zone = call.time_zone, pattern](std::string_view text, StringRef /*pattern*/) {
    const std::optional<int64_t> instant = ParseLegacyInstant(pattern, zone, text);
    return instant ? *instant / kMillisPerSecond : std::numeric_limits<int64_t>::min();
  };
  return call.Bind(TypeKind::kBigInt, parse, pattern.CanParseFail());
}

ExpressionPtr ResolveConvertTimeZone(FunctionCall& call) {
  call.RequireArguments({TypeFamily::kString, TypeFamily::kString, TypeFamily::kString});
  const auto convert = [pattern = DatePattern(kDefaultPattern, kLegacy, kParse), source_zone = GetConstantZone(call, 1),
                        target_zone = GetConstantZone(call, 2)](std::string_view text, StringRef /*source_zone*/,
                                                                StringRef /*target_zone*/, std::string& output) {
    const std::optional<int64_t> instant = ParseLegacyInstant(pattern, source_zone, text);
    if (instant) pattern.Format({target_zone.ToLegacyLocalTime(*instant)}, output);
    return instant.has_value();
  };
  return call.Bind(TypeKind::kString, convert);
}

ExpressionPtr ResolveToDate(FunctionCall& call) {
  call.RequireArguments({TypeFamily::kString, TypeFamily::kString}, 1);
  if (call.size() == 1) return call.Bind(TypeKind::kDate, ParseDateText);
  // Flink converts the least long to a date when the text does not match.
  constexpr int64_t kUnparsableDate =
      static_cast<int32_t>(FloorDivide(std::numeric_limits<int64_t>::min(), kMillisPerDay));
  const DatePattern pattern(call.GetConstantString(1, "pattern"), kLegacy, kParse);
  const auto parse = [pattern, utc = TimeZone()](std::string_view text, StringRef /*pattern*/) {
    const std::optional<int64_t> instant = ParseLegacyInstant(pattern, utc, text);
    return instant ? static_cast<int32_t>(FloorDivide(*instant, kMillisPerDay)) : kUnparsableDate;
  };
  return call.Bind(TypeKind::kDate, parse, pattern.CanParseFail());
}

ExpressionPtr ResolveToTimestamp(FunctionCall& call) {
  call.RequireArguments({TypeFamily::kString, TypeFamily::kString}, 1);
  const DataType type{TypeKind::kTimestamp, kPrecision};
  if (call.size() == 2) return call.Bind(type, CreateTimestampParser(call));
  return call.Bind(type, [](std::string_view text) { return ParseTimestampText(text, kPrecision); });
}

// Without a third argument Flink reads the text in UTC, whatever the job's zone.
ExpressionPtr ResolveTextToTimestampLtz(FunctionCall& call, const DataType& type) {
  call.RequireArguments({TypeFamily::kString, TypeFamily::kString, TypeFamily::kString}, 2);
  if (call.size() == 1) return MakeCast(call.arguments[0], type);
  if (call.size() == 2) return call.Bind(type, CreateTimestampParser(call));
  const std::optional<TimeZone> zone = TimeZone::Find(call.GetConstantString(2, "time zone"));
  return call.Bind(type, [parse = CreateTimestampParser(call), zone = zone ? *zone : GetConstantZone(call, 2)](
                             std::string_view text, StringRef pattern, StringRef /*zone*/) {
    std::optional<Timestamp> time = parse(text, pattern);
    if (time) time->millis = zone.ToInstant(time->millis);
    return time;
  });
}

std::optional<Timestamp> ToBoundedTimestamp(Int128 millis) {
  if (millis < kMinEpochMillis || millis > kMaxEpochMillis) return std::nullopt;
  return Timestamp{static_cast<int64_t>(millis)};
}

ExpressionPtr ResolveToTimestampLtz(FunctionCall& call) {
  const DataType type{TypeKind::kTimestampLtz, kPrecision};
  if (call.size() > 0 && call.GetType(0).kind == TypeKind::kString) return ResolveTextToTimestampLtz(call, type);
  call.RequireArguments({TypeFamily::kNumeric, TypeFamily::kInt}, 1);
  call.SetDefault(1, {int64_t{kPrecision}}, TypeKind::kInt);
  const int64_t precision = call.FindConstant(1) != nullptr ? call.FindConstant(1)->Get<int64_t>() : -1;
  if (precision != 0 && precision != kPrecision) throw PlanError("the precision of TO_TIMESTAMP_LTZ must be 0 or 3");
  const int64_t unit = precision == 0 ? kMillisPerSecond : 1;
  if (call.GetType(0).IsFloatingPoint()) {
    return call.Bind(type, [unit](double value, int64_t /*precision*/) -> std::optional<Timestamp> {
      constexpr int64_t kMinSeconds = kMinEpochMillis / kMillisPerSecond;
      constexpr int64_t kMaxSeconds = kMaxEpochMillis / kMillisPerSecond;
      if (unit != 1 && !(value >= kMinSeconds && value <= kMaxSeconds)) return std::nullopt;
      return ToBoundedTimestamp(TruncateToInteger<int64_t>(value * static_cast<double>(unit)));
    });
  }
  if (call.GetType(0).IsInteger()) {
    return call.Bind(type,
                     [unit](int64_t value, int64_t /*precision*/) { return ToBoundedTimestamp(Int128{value} * unit); });
  }
  return call.Bind(type, [unit, one = GetPowerOfTen(call.GetType(0).scale)](Int128 value, int64_t /*precision*/) {
    return ToBoundedTimestamp(MultiplyWrapping(value / one, unit));
  });
}

}  // namespace

void RegisterDateTimeTextFunctions(FunctionRegistry& registry) {
  registry["DATE_FORMAT"] = ResolveDateFormat;
  registry["FROM_UNIXTIME"] = ResolveFromUnixTime;
  registry["UNIX_TIMESTAMP"] = ResolveUnixTimestamp;
  registry["CONVERT_TZ"] = ResolveConvertTimeZone;
  registry["TO_DATE"] = ResolveToDate;
  registry["TO_TIMESTAMP"] = ResolveToTimestamp;
  registry["TO_TIMESTAMP_LTZ"] = ResolveToTimestampLtz;
}

}  // namespace lockstep
