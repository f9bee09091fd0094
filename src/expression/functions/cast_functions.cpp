#include "expression/function_call.h"
#include "expression/functions/temporal_arithmetic.h"
#include "expression/map_cast_order.h"
#include "expression/numeric_conversion.h"
#include "expression/row_evaluator.h"
#include "expression/text_parsing.h"
#include "expression/utf8.h"
#include "types/calendar.h"
#include "types/number_text.h"
#include "types/timestamp_precision.h"
#include "types/timestamp_text.h"

// CAST and TRY_CAST. Each Bind function returns nullptr for a pair of types that has no cast.
namespace lockstep {
namespace {

constexpr int kMillisPrecision = 3;

int64_t DropLastDigits(int64_t value, int digit_count) {
  return digit_count <= 0 ? value : value - value % static_cast<int64_t>(GetPowerOfTen(digit_count));
}

// Flink counts the digits of the fraction without its leading zeros, and rounds toward 1970.
Timestamp TruncateTimestamp(Timestamp time, int precision) {
  if (GetNanosOfSecond(time) < GetPowerOfTen(precision)) return time;
  if (precision <= kMillisPrecision) return {DropLastDigits(time.millis, kMillisPrecision - precision)};
  return {time.millis, DropLastDigits(time.nanos, 9 - precision)};
}

// The zone in which a value of `type` has its date and time of day.
TimeZone GetZoneOf(const DataType& type, const FunctionCall& call) {
  return type.kind == TypeKind::kTimestampLtz ? call.time_zone : TimeZone();
}

ExpressionPtr BindIdentity(const FunctionCall& call, const DataType& type) {
  return VisitParameterType(type, [&]<typename T>() { return call.Bind(type, [](const T& value) { return value; }); });
}

ExpressionPtr BindFromFloatingPoint(const FunctionCall& call, const DataType& type) {
  if (type.IsInteger()) {
    return VisitIntegerType(type.kind, [&]<typename Integer>() {
      return call.Bind(type, [](double value) { return TruncateToInteger<Integer>(value); });
    });
  }
  if (type.kind == TypeKind::kDouble) return BindIdentity(call, type);
  if (type.kind == TypeKind::kFloat)
    return call.Bind(type, [](double value) -> double { return static_cast<float>(value); });
  if (type.kind != TypeKind::kDecimal) return nullptr;
  const auto convert = [precision = type.precision, scale = type.scale](double value) {
    const ScaledDecimal decimal = ToScaledDecimal(value);
    return RescaleDecimal(decimal.value, decimal.scale, precision, scale);
  };
  return call.Bind(type, convert, kCanFail);
}

ExpressionPtr BindExactToDecimal(const FunctionCall& call, const DataType& type) {
  const DataType source = ToDecimalType(call.GetType(0));
  if (GetStorage(type) == Storage::kInt64 && type.scale >= source.scale &&
      type.precision - type.scale >= source.precision - source.scale) {
    return call.Bind(type, [factor = static_cast<int64_t>(GetPowerOfTen(type.scale - source.scale))](int64_t value) {
      return value * factor;
    });
  }
  return call.Bind(type, [source_scale = source.scale, precision = type.precision, scale = type.scale](Int128 value) {
    return RescaleDecimal(value, source_scale, precision, scale);
  });
}

ExpressionPtr BindFromExact(const FunctionCall& call, const DataType& type) {
  const DataType& source = call.GetType(0);
  if (type.kind == TypeKind::kDecimal) return BindExactToDecimal(call, type);
  if (type.kind == TypeKind::kBoolean && source.IsInteger())
    return call.Bind(type, [](int64_t value) { return value != 0; });
  if (type.IsInteger()) {
    return VisitIntegerType(type.kind, [&]<typename Integer>() {
      if (source.IsInteger())
        return call.Bind(type, [](int64_t value) -> int64_t { return static_cast<Integer>(value); });
      return call.Bind(type, [one = GetPowerOfTen(source.scale)](Int128 value) -> int64_t {
        return static_cast<Integer>(value / one);
      });
    });
  }
  if (!type.IsFloatingPoint()) return nullptr;
  return VisitFloatingPointType(type.kind, [&]<typename Float>() {
    if (source.IsInteger()) return call.Bind(type, [](int64_t value) -> double { return static_cast<Float>(value); });
    return call.Bind(type, [precision = source.precision, scale = source.scale](Int128 value) -> double {
      return static_cast<Float>(ConvertDecimalToDouble(value, precision, scale));
    });
  });
}

// `parse` returns std::nullopt for invalid text.
template <typename Parse>
ExpressionPtr BindParser(const FunctionCall& call, const DataType& type, const Parse& parse) {
  const bool can_fail = call.name == "CAST";
  const auto convert = [parse = std::decay_t<Parse>(parse), can_fail,
                        type_name = type.ToString()](std::string_view text) {
    const auto value = parse(text);
    if (!value && can_fail) throw JobError("cannot cast '{}' to {}", GetPrefix(text, 200), type_name);
    return value;
  };
  return call.Bind(type, convert, can_fail);
}

// Flink removes the cast of an exact number to STRING below another CAST. Both remain here, because fingerprints have
// them, and the outer one gives the direct cast's value where parsing would fail. Returns nullptr for any other call.
ExpressionPtr BindFromNumberText(const FunctionCall& call, const DataType& type) {
  if (call.name != "CAST" || FindPrintedNumber(*call.arguments[0]) == nullptr) return nullptr;
  if (type.kind == TypeKind::kDecimal) {
    const auto parse = [precision = type.precision, scale = type.scale](std::string_view text) {
      // Unlike a parsed text, a number that rounds up to another digit overflows.
      const std::optional<Int128> value = ParseDecimalText(text, precision, scale);
      const Int128 limit = GetPowerOfTen(precision);
      return value && *value > -limit && *value < limit ? value : std::nullopt;
    };
    return call.Bind(type, parse, kCanFail);
  }
  if (!type.IsInteger()) return nullptr;
  return VisitIntegerType(type.kind, [&]<typename Integer>() {
    const auto parse = [](std::string_view text) -> int64_t {
      return static_cast<Integer>(ParseDecimalText(text.substr(0, text.find('.')), kMaxDecimalPrecision, 0).value());
    };
    return call.Bind(type, parse, kCanFail);
  });
}

ExpressionPtr BindFromString(const FunctionCall& call, const DataType& type) {
  if (ExpressionPtr cast = BindFromNumberText(call, type)) return cast;
  const auto bind = [&](const auto& parse) { return BindParser(call, type, parse); };
  const int precision = type.precision;
  if (type.IsInteger()) {
    return VisitIntegerType(type.kind, [&]<typename Integer>() {
      return bind([](std::string_view text) {
        const std::optional<int64_t> value = ParseIntegerText(text);
        return value && std::in_range<Integer>(*value) ? value : std::nullopt;
      });
    });
  }
  if (type.IsTimestamp()) {
    return bind([precision, zone = GetZoneOf(type, call)](std::string_view text) {
      std::optional<Timestamp> time = ParseTimestampText(text, precision);
      if (time) time->millis = zone.ToInstant(time->millis);
      return time;
    });
  }
  switch (type.kind) {
    case TypeKind::kBoolean:
      return bind(ParseBooleanText);
    case TypeKind::kFloat:
      return bind([](std::string_view text) -> std::optional<double> { return ParseFloat(text); });
    case TypeKind::kDouble:
      return bind(ParseDouble);
    case TypeKind::kDecimal:
      return bind(
          [precision, scale = type.scale](std::string_view text) { return ParseDecimalText(text, precision, scale); });
    case TypeKind::kDate:
      return bind(ParseDateText);
    case TypeKind::kTime:
      return bind([](std::string_view text) {
        const std::optional<int64_t> time = ParseTimeText(text);
        return time ? DropLastDigits(*time, kMillisPrecision) : time;
      });
    default:
      return type.kind == TypeKind::kBytes ? BindIdentity(call, type) : nullptr;
  }
}

// Flink prints only the last four digits of a year.
void AppendCastDate(int64_t days, std::string& output) {
  const CalendarDate date = ToCalendarDate(days);
  if (date.year < 0) throw JobError("cannot cast a date in the year {} to STRING", date.year);
  AppendDate(ToEpochDays(date.year % 10'000, date.month, date.day), output);
}

void AppendCastTimestamp(Timestamp time, int precision, std::string& output) {
  AppendCastDate(FloorDivide(time.millis, kMillisPerDay), output);
  output += ' ';
  AppendTimeOfDay(FloorModulo(time.millis, kMillisPerDay), output);
  AppendSecondFraction(DropLastDigits(GetNanosOfSecond(time), 9 - precision), precision, output);
}

ExpressionPtr BindToString(const FunctionCall& call) {
  const DataType& source = call.GetType(0);
  const auto bind = [&](auto append, bool can_fail = false) {
    return call.Bind(TypeKind::kString, std::move(append), can_fail);
  };
  const int precision = source.precision;
  if (IsExactNumeric(source)) {
    return bind(
        [scale = source.scale](Int128 value, std::string& output) { AppendPlainDecimal(value, scale, output); });
  }
  if (source.IsTimestamp()) {
    const auto append = [precision, zone = GetZoneOf(source, call)](Timestamp time, std::string& output) {
      AppendCastTimestamp({zone.ToLocalTime(time.millis), time.nanos}, precision, output);
    };
    return bind(append, kCanFail);
  }
  switch (source.kind) {
    case TypeKind::kBoolean:
      return bind([](bool value, std::string& output) { output += value ? "TRUE" : "FALSE"; });
    case TypeKind::kFloat:
      return bind([](double value, std::string& output) { AppendFloat(static_cast<float>(value), output); });
    case TypeKind::kDouble:
      return bind(AppendDouble);
    case TypeKind::kDate:
      return bind(AppendCastDate, kCanFail);
    case TypeKind::kTime:
      return bind([](int64_t time, std::string& output) { AppendTimeOfDay(FloorModulo(time, kMillisPerDay), output); });
    default:
      return source.kind == TypeKind::kBytes ? bind(AppendValidUtf8) : nullptr;
  }
}

ExpressionPtr BindFromTimestamp(const FunctionCall& call, const DataType& type) {
  const DataType& source = call.GetType(0);
  if (type.IsTimestamp()) {
    const bool keeps_kind = source.kind == type.kind;
    return call.Bind(type, [source_zone = keeps_kind ? TimeZone() : GetZoneOf(source, call),
                            target_zone = keeps_kind ? TimeZone() : GetZoneOf(type, call),
                            precision = source.precision > type.precision ? type.precision : 9](Timestamp time) {
      return TruncateTimestamp({target_zone.ToInstant(source_zone.ToLocalTime(time.millis)), time.nanos}, precision);
    });
  }
  if (type.kind != TypeKind::kDate && type.kind != TypeKind::kTime) return nullptr;
  // For a TIMESTAMP, but not a TIMESTAMP_LTZ, Flink rounds the day toward 1970.
  return call.Bind(type, [zone = GetZoneOf(source, call), is_instant = source.kind == TypeKind::kTimestampLtz,
                          is_date = type.kind == TypeKind::kDate](Timestamp time) {
    const int64_t millis = zone.ToLocalTime(time.millis);
    const int64_t days = is_instant ? FloorDivide(millis, kMillisPerDay) : millis / kMillisPerDay;
    return is_date ? static_cast<int32_t>(days) : DropLastDigits(millis - days * kMillisPerDay, kMillisPrecision);
  });
}

ExpressionPtr BindFromDateOrTime(const FunctionCall& call, const DataType& type) {
  if (type.kind == call.GetType(0).kind) return BindIdentity(call, type);
  if (!type.IsTimestamp()) return nullptr;
  const int64_t unit = call.GetType(0).kind == TypeKind::kDate ? kMillisPerDay : 1;
  return call.Bind(
      type, [unit, zone = GetZoneOf(type, call)](int64_t value) { return Timestamp{zone.ToInstant(value * unit)}; });
}

bool DiffersOnlyInNames(const DataType& left, const DataType& right) {
  return left.kind == right.kind && left.precision == right.precision && left.scale == right.scale &&
         std::ranges::equal(left.fields, right.fields, DiffersOnlyInNames, &Field::type, &Field::type);
}

ExpressionPtr BindFromNested(const FunctionCall& call, const DataType& type) {
  const DataType& source = call.GetType(0);
  if (source.kind != type.kind || source.fields.size() != type.fields.size()) return nullptr;
  std::vector<RowEvaluator> field_casts;
  bool can_fail = false;
  for (size_t index = 0; index < type.fields.size(); ++index) {
    const ExpressionPtr cast =
        MakeCast(MakeColumnReference(0, source.fields[index].type), type.fields[index].type, call.time_zone);
    can_fail |= CanFail(*cast);
    field_casts.push_back(CompileRowEvaluator(cast));
  }
  if (can_fail && call.name == "TRY_CAST") return nullptr;
  // Flink serializes a ROW or a MAP that it converts.
  const bool is_serialized = type.kind != TypeKind::kArray && !DiffersOnlyInNames(source, type);
  // The hash code of a Java byte array is arbitrary.
  const bool reorders_entries = type.kind == TypeKind::kMap && !type.fields[0].type.IsNested() &&
                                type.fields[0].type.kind != TypeKind::kBytes && ConvertsValues(source, type);
  const auto convert = [field_casts, type, is_serialized, reorders_entries](Row elements) {
    for (size_t index = 0; index < elements.size(); ++index) {
      elements[index] = field_casts[index % field_casts.size()]({std::move(elements[index])});
      if (is_serialized) TruncateTimestampValue(type.fields[index % field_casts.size()].type, elements[index]);
    }
    if (reorders_entries) ApplyMapCastOrder(type.fields[0].type, elements);
    return elements;
  };
  return call.Bind(type, convert, can_fail);
}

}  // namespace

const Expression* FindPrintedNumber(const Expression& expression) {
  if (expression.function_name == "LEFT") {
    const DeclaredLength length = expression.arguments[1]->constraints.length;  // Unbounded unless it is a cast.
    const Expression* number = FindPrintedNumber(*expression.arguments[0]);
    if (number == nullptr || length == DeclaredLength{}) return nullptr;
    const DataType digits = ToDecimalType(number->type);
    return length.max_length >= digits.precision + (digits.scale > 0 ? 3 : 1) ? number : nullptr;
  }
  const bool is_printed = expression.function_name == "CAST" && expression.type.kind == TypeKind::kString &&
                          IsExactNumeric(expression.arguments[0]->type);
  return is_printed ? expression.arguments[0].get() : nullptr;
}

ExpressionPtr BindCast(const FunctionCall& call, const DataType& type) {
  const DataType& source = call.GetType(0);
  if (type.kind == TypeKind::kString) return BindToString(call);
  if (source.kind == TypeKind::kString) return BindFromString(call, type);
  if (source.IsFloatingPoint()) return BindFromFloatingPoint(call, type);
  if (source.IsNumeric()) return BindFromExact(call, type);
  if (source.IsTimestamp()) return BindFromTimestamp(call, type);
  if (IsTimePoint(source)) return BindFromDateOrTime(call, type);
  if (source.IsNested()) return BindFromNested(call, type);
  if (source.kind != TypeKind::kBoolean || !type.IsNumeric()) return nullptr;
  return MakeCast(call.Bind(TypeKind::kTinyInt, [](bool value) -> int64_t { return value; }), type);
}

ExpressionPtr MakeCast(ExpressionPtr argument, const DataType& type, const TimeZone& time_zone, bool is_try_cast) {
  if (argument->type == type) return argument;
  if (argument->type.kind == TypeKind::kNull) return MakeLiteral({}, type);
  if (argument->original_literal && (type.IsFloatingPoint() || type.kind == TypeKind::kDecimal)) {
    ExpressionPtr literal = MakeCast(argument->original_literal, type);
    if (literal->kind == Expression::Kind::kLiteral) return literal;
  }
  // To Flink every TIME(p) is TIME(0). The precision remains only because the fingerprint of a column has it.
  const DataType whole_seconds{TypeKind::kTime};
  if (argument->type.kind == TypeKind::kTime ? type.kind == TypeKind::kString
                                             : type.kind == TypeKind::kTime && type != whole_seconds) {
    argument = MakeCast(std::move(argument), whole_seconds, time_zone, is_try_cast);
  }
  const FunctionCall call{is_try_cast ? "TRY_CAST" : "CAST", {std::move(argument)}, time_zone};
  if (ExpressionPtr cast = BindCast(call, type)) return cast;
  throw PlanError("the cast from {} to {} is not supported", call.GetType(0).ToString(), type.ToString());
}

}  // namespace lockstep
