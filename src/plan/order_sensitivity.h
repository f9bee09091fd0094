#pragma once

#include <span>
#include <string>

#include "plan/logical_plan.h"

namespace lockstep {

// The sum of fewer than 2^62 values with this many digits cannot overflow.
inline constexpr int kMaxExactSumPrecision = 19;

inline bool CanSumOverflow(const DataType& type) {
  return type.kind == TypeKind::kDecimal && type.precision > kMaxExactSumPrecision;
}

// Returns why the result of one of `calls` over `input` depends on the order of its rows, or an empty string.
std::string DescribeCallsOrderSensitivity(std::span<const AggregateCall> calls, const Schema& input);

}  // namespace lockstep
