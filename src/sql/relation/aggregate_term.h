#pragma once

#include <optional>
#include <string>

#include "plan/logical_plan.h"

namespace lockstep {

struct VarianceForm {
  bool is_sample = false;
  bool is_standard_deviation = false;
};

// ARRAY_AGG has the function kListAgg: operators concatenate its encoded elements (planner/aggregate_lowering.h).
enum class ArrayForm { kNone, kRespectsNulls, kIgnoresNulls };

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
  ArrayForm array_form = ArrayForm::kNone;
  std::optional<int64_t> lag_offset;  // Makes a kLastValue with OVER a LAG.
  // The nullability of the argument in Flink, if IsNotNull gives the opposite.
  std::optional<bool> is_argument_not_null;
  bool has_undeclared_null = false;  // Its type is NOT NULL in Flink, although its FILTER can make it NULL.
  KeyReplacement key_replacement = KeyReplacement::kAbsent;

  DataType InferType() const;

  // Whether Flink replaces it by its argument if it takes the keys of the aggregation for unique.
  bool IsIdentityForOneRow() const {
    using enum AggregateFunction;
    return !filter && (function == kSum || function == kMin || function == kMax);
  }

  // Returns text that is equal for two terms if and only if they compute the same value.
  std::string ComputeIdentity() const;
};

// Parts of the expressions to which Flink expands an aggregate.
ExpressionPtr MakeBigIntLiteral(int64_t value);
ExpressionPtr MakeSquareRoot(const ExpressionPtr& value);
// Returns NULL if `count` equals `excluded_count`, and otherwise `value`.
ExpressionPtr MakeNullForCount(const ExpressionPtr& count, int64_t excluded_count, const ExpressionPtr& value);

}  // namespace lockstep
