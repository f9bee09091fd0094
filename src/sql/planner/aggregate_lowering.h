#pragma once

#include "sql/relation/relation.h"

// Converts aggregate terms to the calls of operators. ARRAY_AGG becomes a LISTAGG of BYTES without a delimiter, between
// a function that encodes each element and one that decodes the array.
namespace lockstep {

// An overflow, which depends on the order, needs over 10^10 values of such a DECIMAL.
inline constexpr int kMaxOrderFreePrecision = 28;

// Whether a sum of such values can round or overflow, and so depends on their order.
inline bool HasInexactSum(const DataType& type) {
  return type.IsFloatingPoint() || type.precision > kMaxOrderFreePrecision;
}

// Adds the expressions that the call reads to `columns`.
AggregateCall LowerAggregateTerm(const AggregateTerm& term, ExpressionSet& columns);

// Returns one of those expressions as Flink has it.
ExpressionPtr SkipElementEncoding(const ExpressionPtr& column);

// Returns the value of `term`, given the result of its call.
ExpressionPtr DecodeAggregateResult(const AggregateTerm& term, const ExpressionPtr& result);

}  // namespace lockstep
