#pragma once

#include "expression/function_call.h"

namespace lockstep {

inline bool IsInterval(const DataType& type) {
  return type.kind == TypeKind::kIntervalMonths || type.kind == TypeKind::kIntervalMillis;
}

inline bool IsTimePoint(const DataType& type) {
  return type.kind == TypeKind::kDate || type.kind == TypeKind::kTime || type.IsTimestamp();
}

// Resolves + - * and / where an argument is not a number.
ExpressionPtr ResolveTemporalArithmetic(FunctionCall& call);

// Adds months to a time in milliseconds, and clamps the day to the length of the resulting month.
int64_t AddMonths(int64_t millis, int64_t month_count);

}  // namespace lockstep
