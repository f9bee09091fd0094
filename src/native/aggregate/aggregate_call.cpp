#include "native/aggregate/aggregate_call.h"

#include "types/decimal.h"

namespace lockstep {
namespace {

int64_t NarrowInteger(int64_t value, TypeKind kind) {
  switch (kind) {
    case TypeKind::kTinyInt:
      return static_cast<int8_t>(value);
    case TypeKind::kSmallInt:
      return static_cast<int16_t>(value);
    case TypeKind::kInt:
      return static_cast<int32_t>(value);
    default:
      return value;
  }
}

// Returns the column of `compute(row)`, which returns an optional element.
template <typename Compute>
ColumnPtr ComputeColumn(const DataType& type, size_t row_count, Compute compute) {
  using Element = typename std::invoke_result_t<Compute, size_t>::value_type;
  auto column = std::make_shared<Column>(type, row_count);
  LOCKSTEP_CHECK(VisitStorage(column->storage(), []<typename T>() { return std::is_same_v<T, Element>; }),
                 "unexpected aggregate result type {}", type.ToString());
  auto* elements = column->mutable_data<Element>();
  for (size_t row = 0; row < row_count; ++row) {
    if (const std::optional<Element> element = compute(row)) {
      elements[row] = *element;
    } else {
      column->SetNull(row);
    }
  }
  return column;
}

// The element of a NULL sum is 0, which is the result of kSumZero.
ColumnPtr ComputeSums(const AggregateCall& call, const ColumnPtr& sums) {
  const DataType& type = call.result_type;
  if (call.function == AggregateFunction::kSum && sums->type() == type) return sums;
  if (sums->storage() == Storage::kDouble) {
    // A sum that starts at +0.0 differs from one that starts at -0.0 only when the latter is -0.0.
    return ComputeColumn(type, sums->size(),
                         [&](size_t row) { return std::optional(sums->data<double>()[row] + 0.0); });
  }
  if (sums->storage() == Storage::kInt128) {
    return ComputeColumn(type, sums->size(), [&](size_t row) {
      const Int128 sum = sums->data<Int128>()[row];
      return sum == kDecimalOverflow ? std::nullopt : std::optional(sum);
    });
  }
  return ComputeColumn(type, sums->size(), [&](size_t row) {
    const bool is_null = call.function == AggregateFunction::kSum && sums->IsNull(row);
    return is_null ? std::nullopt : std::optional(NarrowInteger(sums->data<int64_t>()[row], type.kind));
  });
}

ColumnPtr ComputeAverages(const DataType& type, const Column& sums, const int64_t* counts) {
  if (sums.storage() == Storage::kDouble) {
    return ComputeColumn(type, sums.size(), [&](size_t row) -> std::optional<double> {
      if (counts[row] == 0) return std::nullopt;
      const double average = (sums.data<double>()[row] + 0.0) / static_cast<double>(counts[row]);
      return type.kind == TypeKind::kFloat ? static_cast<float>(average) : average;
    });
  }
  if (sums.storage() == Storage::kInt128) {
    return ComputeColumn(type, sums.size(), [&](size_t row) -> std::optional<Int128> {
      const Int128 sum = sums.data<Int128>()[row];
      if (counts[row] == 0 || sum == kDecimalOverflow) return std::nullopt;
      return DivideDecimals(sum, sums.type().scale, counts[row], 0, type.precision, type.scale);
    });
  }
  return ComputeColumn(type, sums.size(), [&](size_t row) -> std::optional<int64_t> {
    if (counts[row] == 0) return std::nullopt;
    return NarrowInteger(sums.data<int64_t>()[row] / counts[row], type.kind);
  });
}

}  // namespace

bool NeedsDistinctValues(const AggregateCall& call) {
  return call.is_distinct && call.function != AggregateFunction::kMin && call.function != AggregateFunction::kMax;
}

std::vector<AccumulatorSpec> ListAccumulators(const AggregateCall& call, const DataType& argument_type) {
  const auto make_spec = [&](AccumulatorKind kind, const DataType& type) {
    return AccumulatorSpec{kind, type, call.argument_column, call.filter_column,
                           kind == AccumulatorKind::kListAgg ? call.delimiter : ""};
  };
  if (NeedsDistinctValues(call)) return {make_spec(AccumulatorKind::kDistinctValues, argument_type)};
  const AccumulatorKind zero_based_sum =
      CanSumOverflow(argument_type) ? AccumulatorKind::kDecimalSum : AccumulatorKind::kSum;
  switch (call.function) {
    case AggregateFunction::kCount:
      return {make_spec(AccumulatorKind::kCount, {})};
    case AggregateFunction::kSum:
      return {make_spec(AccumulatorKind::kSum, argument_type)};
    case AggregateFunction::kSumZero:
      return {make_spec(zero_based_sum, argument_type)};
    case AggregateFunction::kAvg:
      return {make_spec(zero_based_sum, argument_type.IsFloatingPoint() ? DataType{TypeKind::kDouble} : argument_type),
              make_spec(AccumulatorKind::kCount, {})};
    case AggregateFunction::kMin:
      return {make_spec(AccumulatorKind::kMin, argument_type)};
    case AggregateFunction::kMax:
      return {make_spec(AccumulatorKind::kMax, argument_type)};
    case AggregateFunction::kFirstValue:
      return {make_spec(AccumulatorKind::kFirstValue, argument_type)};
    case AggregateFunction::kLastValue:
      return {make_spec(AccumulatorKind::kLastValue, argument_type)};
    case AggregateFunction::kListAgg:
      break;
  }
  return {make_spec(AccumulatorKind::kListAgg, argument_type)};
}

ColumnPtr ComputeCallResults(const AggregateCall& call, std::span<const ColumnPtr> partials) {
  switch (call.function) {
    case AggregateFunction::kSum:
    case AggregateFunction::kSumZero:
      return ComputeSums(call, partials[0]);
    case AggregateFunction::kAvg:
      return ComputeAverages(call.result_type, *partials[0], partials[1]->data<int64_t>());
    default:
      return partials[0];
  }
}

}  // namespace lockstep
