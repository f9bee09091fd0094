#include "sql/relation/aggregate_term.h"

#include <algorithm>

#include "types/decimal.h"

namespace lockstep {

DataType AggregateTerm::InferType() const {
  if (function == AggregateFunction::kCount) return {TypeKind::kBigInt};
  const DataType& type = argument->type;
  if (type.kind != TypeKind::kDecimal) return type;
  if (function == AggregateFunction::kSum || function == AggregateFunction::kSumZero) {
    return {TypeKind::kDecimal, kMaxDecimalPrecision, type.scale};
  }
  if (function == AggregateFunction::kAvg) return {TypeKind::kDecimal, kMaxDecimalPrecision, std::max(type.scale, 6)};
  return type;
}

std::string AggregateTerm::ComputeIdentity() const {
  return fmt::format("{} {} {} {:?} {:?} {:?}", static_cast<int>(function),
                     variance ? 1 + variance->is_sample + 2 * variance->is_standard_deviation : 0, is_distinct,
                     delimiter, argument ? ToString(*argument) : "", filter ? ToString(*filter) : "");
}

}  // namespace lockstep
