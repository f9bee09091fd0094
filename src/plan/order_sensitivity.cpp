#include "plan/order_sensitivity.h"

namespace lockstep {
namespace {

std::string DescribeCallOrderSensitivity(const AggregateCall& call, const DataType& argument_type) {
  switch (call.function) {
    case AggregateFunction::kCount:
      return "";
    case AggregateFunction::kSum:
    case AggregateFunction::kSumZero:
    case AggregateFunction::kAvg:
      if (argument_type.IsFloatingPoint())
        return fmt::format("a sum of {} rounds in row order", argument_type.ToString());
      return CanSumOverflow(argument_type) ? fmt::format("a sum of {} can overflow", argument_type.ToString()) : "";
    case AggregateFunction::kMin:
    case AggregateFunction::kMax:
      if (!argument_type.IsFloatingPoint()) return "";
      return fmt::format("MIN and MAX of {} keep the first signed zero and a leading NaN", argument_type.ToString());
    case AggregateFunction::kFirstValue:
    case AggregateFunction::kLastValue:
      return "FIRST_VALUE and LAST_VALUE select by row order";
    case AggregateFunction::kListAgg:
      break;
  }
  return "LISTAGG concatenates in row order";
}

}  // namespace

std::string DescribeCallsOrderSensitivity(std::span<const AggregateCall> calls, const Schema& input) {
  for (const AggregateCall& call : calls) {
    if (call.argument_column < 0) continue;
    std::string reason = DescribeCallOrderSensitivity(call, input[call.argument_column].type);
    if (!reason.empty()) return reason;
  }
  return "";
}

}  // namespace lockstep
