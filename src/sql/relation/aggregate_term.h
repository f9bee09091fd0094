#pragma once

#include <optional>
#include <string>

#include "plan/logical_plan.h"

namespace lockstep {

struct VarianceForm {
  bool is_sample = false;
  bool is_standard_deviation = false;
};

// An aggregate call over expressions.
struct AggregateTerm {
  // A variance has the function kAvg, whose result type it shares, until ReduceAggregates replaces it.
  AggregateFunction function = AggregateFunction::kCount;
  std::optional<VarianceForm> variance;
  ExpressionPtr argument;  // nullptr for COUNT(*).
  ExpressionPtr filter;    // Or nullptr.
  bool is_distinct = false;
  std::string delimiter;
  SqlLocation location;
  bool has_delimiter_argument = false;  // Flink computes it as an input column.
  bool is_rewritten = false;            // The query has another function.

  DataType InferType() const;

  // Returns text that is equal for two terms if and only if they compute the same value.
  std::string ComputeIdentity() const;
};

}  // namespace lockstep
