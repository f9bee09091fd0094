#include "expression/date_fields.h"
#include "expression/function_registry.h"
#include "expression/functions/temporal_arithmetic.h"
#include "expression/functions/time_rounding.h"
#include "expression/numeric_conversion.h"

// Fields of dates and times, rounding, and differences. Flink finds the day of a timestamp by truncating toward 1970 in
// all of them, so a time before 1970 belongs to the next day.
namespace lockstep {
namespace {

using DateFunction = int64_t (*)(int64_t days);

const std::map<std::string, int64_t> kMillisPerUnit = {{"MILLISECOND", 1},           {"SECOND", kMillisPerSecond},
                                                       {"MINUTE", kMillisPerMinute}, {"HOUR", kMillisPerHour},
                                                       {"DAY", kMillisPerDay},       {"WEEK", 7 * kMillisPerDay}};
const std::map<std::string, int64_t> kMonthsPerUnit = {{"MONTH", 1}, {"QUARTER", 3}, {"YEAR", 12}};

int64_t GetYear(int64_t days) { return ToCalendarDate(days).year; }

// Centuries and millennia start in year 1.
int64_t GetPeriodNumber(int64_t year, int64_t length) { return (year + (year > 0 ? length - 1 : 1 - length)) / length; }

const std::map<std::string, DateFunction> kDateFields = {
    {"MILLENNIUM", [](int64_t days) { return GetPeriodNumber(GetYear(days), 1000); }},
    {"CENTURY", [](int64_t days) { return GetPeriodNumber(GetYear(days), 100); }},
    {"DECADE", [](int64_t days) { return GetYear(days) / 10; }},
    {"YEAR", GetYear},
    {"ISOYEAR", [](int64_t days) { return GetYear(GetIsoThursday(days)); }},
    {"QUARTER", [](int64_t days) -> int64_t { return (ToCalendarDate(days).month + 2) / 3; }},
    {"MONTH", [](int64_t days) -> int64_t { return ToCalendarDate(days).month; }},
    {"WEEK", [](int64_t days) { return (GetDayOfYear(GetIsoThursday(days)) + 6) / 7; }},
    {"DAY", [](int64_t days) -> int64_t { return ToCalendarDate(days).day; }},
    {"DOY", GetDayOfYear},
    {"DOW", [](int64_t days) { return GetIsoDayOfWeek(days) % 7 + 1; }},
    {"ISODOW", GetIsoDayOfWeek}};

[[noreturn]] void RefuseUnit(const FunctionCall& call, const std::string& unit, const DataType& type) {
  throw PlanError("{} does not support the unit {} for {}", call.name, unit, type.ToString());
}

// Binds EXTRACT to a function of local milliseconds.
template <typename GetField>
ExpressionPtr BindField(const FunctionCall& call, GetField get_field) {
  const TypeKind kind = call.GetType(1).kind;
  if (kind == TypeKind::kDate || kind == TypeKind::kTime) {
    return call.Bind(TypeKind::kBigInt, [get_field, unit = kind == TypeKind::kDate ? kMillisPerDay : 1](
                                            StringRef /*unit*/, int64_t value) { return get_field(value * unit); });
  }
  return call.Bind(TypeKind::kBigInt, [get_field, zone = kind == TypeKind::kTimestampLtz ? call.time_zone : TimeZone()](
                                          StringRef /*unit*/, Timestamp time) {
    return get_field(zone.IsUtc() ? time.millis : zone.ToLegacyLocalTime(time.millis));
  });
}

ExpressionPtr ResolveExtract(FunctionCall& call) {
  call.RequireCount(2, 2);
  const std::string& unit = call.GetConstantString(0, "unit");
  const DataType& type = call.GetType(1);
  if (!IsTimePoint(type)) call.RefuseArgumentTypes();
  if (type.kind != TypeKind::kTime) {
    if (unit == "EPOCH") return BindField(call, [](int64_t millis) { return millis / kMillisPerSecond; });
    if (const auto field = kDateFields.find(unit); field != kDateFields.end()) {
      return BindField(call, [get_field = field->second](int64_t millis) { return get_field(millis / kMillisPerDay); });
    }
  }
  if (type.kind == TypeKind::kDate) RefuseUnit(call, unit, type);
  if (unit == "HOUR") return BindField(call, [](int64_t millis) { return millis / kMillisPerHour % 24; });
  if (unit == "MINUTE") return BindField(call, [](int64_t millis) { return millis / kMillisPerMinute % 60; });
  if (unit == "SECOND") return BindField(call, [](int64_t millis) { return millis / kMillisPerSecond % 60; });
  if (unit == "MILLISECOND") return BindField(call, [](int64_t millis) { return millis % kMillisPerSecond; });
  if (!type.IsTimestamp() || (unit != "MICROSECOND" && unit != "NANOSECOND")) RefuseUnit(call, unit, type);
  return call.Bind(TypeKind::kBigInt, [divisor = unit == "NANOSECOND" ? 1 : 1000,
                                       zone = type.kind == TypeKind::kTimestampLtz ? call.time_zone : TimeZone()](
                                          StringRef /*unit*/, Timestamp time) {
    return zone.ToLegacyLocalTime(time.millis) % kMillisPerSecond * (kNanosPerMilli / divisor) + time.nanos / divisor;
  });
}

// Rounds to a week, which starts on Sunday, if `month_count` is 0. Flink reads a date before 1582 in the Julian
// calendar here, and treats the first day of a quarter as rounded only in January.
int64_t RoundDate(int64_t days, int64_t month_count, bool is_floor) {
  const CalendarDate date = ToHybridDate(days);
  if (month_count == 0) {
    const int64_t day_index = GetIsoDayOfWeek(days) % 7;
    return ToEpochDays(date.year, date.month, date.day) - day_index + (!is_floor && day_index > 0 ? 7 : 0);
  }
  const bool is_rounded = date.day == 1 && (month_count == 1 || date.month == 1);
  const int64_t month_index = ((date.month - 1) / month_count + (is_floor || is_rounded ? 0 : 1)) * month_count;
  return ToEpochDays(date.year + month_index / 12, static_cast<int>(month_index % 12) + 1, 1);
}

// Flink's planner removes a rounding inside another one to the same or a coarser unit.
bool CanRollUp(const Expression& inner, const std::string& outer_unit) {
  static constexpr std::array kUnits = {"SECOND", "MINUTE", "HOUR", "DAY", "MONTH", "QUARTER", "YEAR"};
  const auto outer = std::ranges::find(kUnits, outer_unit);
  return inner.arguments.size() == 2 && outer != kUnits.end() &&
         std::ranges::find(kUnits, inner.arguments[1]->literal.Get<std::string>()) <= outer;
}

// `round` maps local milliseconds. The result keeps the offset that applies at the argument.
template <typename Round>
ExpressionPtr BindTimestampRounding(const FunctionCall& call, Round round) {
  const DataType& type = call.GetType(0);
  return call.Bind(type, [round, zone = type.kind == TypeKind::kTimestampLtz ? call.time_zone : TimeZone()](
                             Timestamp time, StringRef /*unit*/) {
    const int64_t local_time = zone.IsUtc() ? time.millis : zone.ToLegacyLocalTime(time.millis);
    return Timestamp{SubtractWrapping(round(local_time), local_time - time.millis)};
  });
}

// Calcite's rule for the number of whole months from `start` to `end`.
int64_t CountMonths(int64_t start, int64_t end) {
  const int64_t start_day = start - FloorModulo(start, kMillisPerDay);
  const int64_t end_day = end - FloorModulo(end, kMillisPerDay);
  const auto [earlier_day, later_day] = std::minmax(start_day, end_day);
  const CalendarDate earlier = ToCalendarDate(earlier_day / kMillisPerDay);
  const CalendarDate later = ToCalendarDate(later_day / kMillisPerDay);
  int64_t count = (later.year - earlier.year) * 12 + later.month - earlier.month;
  count -= AddMonths(earlier_day, count) > later_day;
  if (end_day < start_day) count = -count;
  return count - (AddMonths(start_day, count) == end_day && end - end_day < start - start_day);
}

ExpressionPtr ResolveTimestampDiff(FunctionCall& call) {
  call.RequireCount(3, 3);
  const std::string& unit = call.GetConstantString(0, "unit");
  for (const size_t index : {1, 2}) {
    if (call.GetType(index).kind == TypeKind::kDate) call.CastArgument(index, {TypeKind::kTimestamp});
  }
  if (!call.GetType(1).IsTimestamp() || call.GetType(1).kind != call.GetType(2).kind) call.RefuseArgumentTypes();
  if (kMonthsPerUnit.contains(unit)) {
    return call.Bind(TypeKind::kInt,
                     [size = kMonthsPerUnit.at(unit)](StringRef /*unit*/, Timestamp start, Timestamp end) {
                       return static_cast<int32_t>(CountMonths(start.millis, end.millis)) / size;
                     });
  }
  if (!kMillisPerUnit.contains(unit)) RefuseUnit(call, unit, call.GetType(1));
  // Weeks and milliseconds derive from a 32-bit number of whole seconds.
  const int64_t size = kMillisPerUnit.at(unit);
  const int64_t base_size = unit == "WEEK" || unit == "MILLISECOND" ? kMillisPerSecond : size;
  return call.Bind(TypeKind::kInt, [size, base_size](StringRef /*unit*/, Timestamp start, Timestamp end) -> int64_t {
    const auto count = static_cast<int32_t>(SubtractWrapping(end.millis, start.millis) / base_size);
    return static_cast<int32_t>(count * base_size / size);
  });
}

ExpressionPtr ResolveTimestampAdd(FunctionCall& call) {
  call.RequireArguments({TypeFamily::kString, TypeFamily::kInteger, TypeFamily::kAny});
  const std::string& unit = call.GetConstantString(0, "unit");
  const bool is_months = kMonthsPerUnit.contains(unit);
  if (!is_months && !kMillisPerUnit.contains(unit)) RefuseUnit(call, unit, call.GetType(2));
  const int64_t size = is_months ? kMonthsPerUnit.at(unit) : kMillisPerUnit.at(unit);
  if (call.GetType(2).kind == TypeKind::kDate && !is_months && size < kMillisPerDay) {
    call.CastArgument(2, {TypeKind::kTimestamp, 6});
  }
  const ExpressionPtr interval =
      MakeLiteral({size}, {is_months ? TypeKind::kIntervalMonths : TypeKind::kIntervalMillis});
  return call.Resolve("+", {call.arguments[2], call.Resolve("*", {interval, call.arguments[1]})});
}

}  // namespace

ExpressionPtr ResolveTimeRounding(FunctionCall& call, bool is_floor) {
  const std::string& unit = call.GetConstantString(1, "unit");
  if (const Expression& inner = *call.arguments[0]; inner.function_name == call.name && CanRollUp(inner, unit)) {
    return call.Resolve(call.name, {inner.arguments[0], call.arguments[1]});
  }
  const DataType& type = call.GetType(0);
  if (unit == "WEEK" || kMonthsPerUnit.contains(unit)) {
    const int64_t month_count = unit == "WEEK" ? 0 : kMonthsPerUnit.at(unit);
    if (type.kind == TypeKind::kDate) {
      return call.Bind(type, [=](int64_t days, StringRef /*unit*/) { return RoundDate(days, month_count, is_floor); });
    }
    if (!type.IsTimestamp()) RefuseUnit(call, unit, type);
    return BindTimestampRounding(call, [=](int64_t millis) {
      return MultiplyWrapping(RoundDate(millis / kMillisPerDay, month_count, is_floor), kMillisPerDay);
    });
  }
  if (!type.IsTimestamp() || unit == "MILLISECOND" || !kMillisPerUnit.contains(unit)) RefuseUnit(call, unit, type);
  return BindTimestampRounding(call, [is_floor, size = kMillisPerUnit.at(unit)](int64_t millis) {
    return MultiplyWrapping(FloorDivide(AddWrapping(millis, is_floor ? 0 : size - 1), size), size);
  });
}

void RegisterDateTimeFunctions(FunctionRegistry& registry) {
  registry["EXTRACT"] = ResolveExtract;
  registry["TIMESTAMPADD"] = ResolveTimestampAdd;
  registry["TIMESTAMPDIFF"] = ResolveTimestampDiff;
  const auto register_field = [&](const char* name, const char* unit) {
    registry[name] = [unit](FunctionCall& call) {
      call.RequireCount(1, 1);
      return call.Resolve("EXTRACT", {MakeStringLiteral(unit), call.arguments[0]});
    };
  };
  for (const char* unit : {"YEAR", "QUARTER", "MONTH", "WEEK", "HOUR", "MINUTE", "SECOND"}) register_field(unit, unit);
  register_field("DAYOFYEAR", "DOY");
  register_field("DAYOFMONTH", "DAY");
  register_field("DAYOFWEEK", "DOW");
}

}  // namespace lockstep
