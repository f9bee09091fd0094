#include "expression/functions/temporal_arithmetic.h"

#include "expression/numeric_conversion.h"
#include "types/calendar.h"

namespace lockstep {
namespace {

// Flink holds a number of months in a Java int.
int64_t WrapInterval(int64_t value, bool is_months) { return is_months ? static_cast<int32_t>(value) : value; }

ExpressionPtr ResolveScaledInterval(FunctionCall& call) {
  if (call.name == "*" && IsInterval(call.GetType(1))) std::swap(call.arguments[0], call.arguments[1]);
  if (call.name != "*" || !IsInterval(call.GetType(0)) || !call.GetType(1).IsInteger()) call.RefuseArgumentTypes();
  const bool is_months = call.GetType(0).kind == TypeKind::kIntervalMonths;
  return call.Bind(call.GetType(0), [is_months](int64_t interval, int64_t factor) {
    return WrapInterval(MultiplyWrapping(interval, factor), is_months);
  });
}

ExpressionPtr BindMonthAddition(const FunctionCall& call, int64_t sign) {
  const DataType& type = call.GetType(0);
  if (type.IsTimestamp()) {
    return call.Bind(type, [sign](Timestamp time, int64_t month_count) {
      return Timestamp{AddMonths(time.millis, sign * month_count), time.nanos};
    });
  }
  if (type.kind != TypeKind::kDate) call.RefuseArgumentTypes();
  return call.Bind(type, [sign](int64_t days, int64_t month_count) -> int64_t {
    return static_cast<int32_t>(AddMonths(days * kMillisPerDay, sign * month_count) / kMillisPerDay);
  });
}

ExpressionPtr BindMillisAddition(const FunctionCall& call, int64_t sign) {
  const DataType& type = call.GetType(0);
  if (type.IsTimestamp()) {
    return call.Bind(type, [sign](Timestamp time, int64_t millis) {
      return Timestamp{AddWrapping(time.millis, MultiplyWrapping(sign, millis)), time.nanos};
    });
  }
  if (type.kind == TypeKind::kTime) {
    return call.Bind(type, [sign](int64_t time, int64_t millis) {
      return (time + kMillisPerDay + sign * (millis % kMillisPerDay)) % kMillisPerDay;
    });
  }
  return call.Bind(type, [sign](int64_t days, int64_t millis) -> int64_t {
    return static_cast<int32_t>(days + sign * (millis / kMillisPerDay));
  });
}

}  // namespace

int64_t AddMonths(int64_t millis, int64_t month_count) {
  const CalendarDate date = ToCalendarDate(FloorDivide(millis, kMillisPerDay));
  const int64_t month_index = date.year * 12 + date.month - 1 + month_count;
  const int64_t year = FloorDivide(month_index, 12);
  const int month = static_cast<int>(FloorModulo(month_index, 12)) + 1;
  const int64_t days = ToEpochDays(year, month, std::min(date.day, GetDaysInMonth(year, month)));
  return AddWrapping(MultiplyWrapping(days, kMillisPerDay), FloorModulo(millis, kMillisPerDay));
}

ExpressionPtr ResolveTemporalArithmetic(FunctionCall& call) {
  if (call.name != "+" && call.name != "-") return ResolveScaledInterval(call);
  if (call.name == "+" && IsTimePoint(call.GetType(1))) std::swap(call.arguments[0], call.arguments[1]);
  if (!IsInterval(call.GetType(1))) call.RefuseArgumentTypes();
  const int64_t sign = call.name == "-" ? -1 : 1;
  const bool is_months = call.GetType(1).kind == TypeKind::kIntervalMonths;
  if (IsTimePoint(call.GetType(0))) return is_months ? BindMonthAddition(call, sign) : BindMillisAddition(call, sign);
  if (call.GetType(0).kind != call.GetType(1).kind) call.RefuseArgumentTypes();
  return call.Bind(call.GetType(0), [sign, is_months](int64_t left, int64_t right) {
    return WrapInterval(AddWrapping(left, MultiplyWrapping(sign, right)), is_months);
  });
}

}  // namespace lockstep
