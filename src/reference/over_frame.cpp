#include "reference/over_frame.h"

#include <algorithm>

#include "reference/stateful_operator.h"

namespace lockstep {
namespace {

using enum AggregateFunction;

Value NegateNumber(const Value& value) {
  if (const auto* number = std::get_if<double>(&value.data)) return {-*number};
  if (const auto* decimal = std::get_if<Int128>(&value.data)) return {-*decimal};
  return {static_cast<int64_t>(0 - static_cast<uint64_t>(value.Get<int64_t>()))};
}

}  // namespace

RowFrame::RowFrame(const OverAggregateNode& node, const Aggregator& aggregator) : node_(node), aggregator_(aggregator) {
  if (!node.frame.preceding) return;
  for (const AggregateCall& call : node.aggregates) {
    states_.push_back({call.function == kSumZero ? MakeZero(call.result_type) : Value{}});
  }
}

void RowFrame::AddRow(const Row& row) {
  rows_.emplace(GetMillisOrZero(row[node_.time_column]), row);
  if (node_.frame.preceding) return UpdateStates(row, 1);
  aggregator_.Fold(row, accumulators_);
  const auto reads_first_row = [&](const LagCall& lag) { return lag.offset + 1 >= std::ssize(rows_); };
  if (std::ranges::none_of(node_.lags, reads_first_row)) rows_.erase(rows_.begin());
}

void RowFrame::RemoveRow(std::multimap<int64_t, Row>::const_iterator row) {
  UpdateStates(row->second, -1);
  rows_.erase(row);
}

void RowFrame::UpdateStates(const Row& row, int sign) {
  for (size_t index = 0; index < states_.size(); ++index) {
    const AggregateCall& call = node_.aggregates[index];
    RetractableState& state = states_[index];
    if (call.argument_column < 0) {
      state.count += sign;
      continue;
    }
    const Value& value = row[call.argument_column];
    if (value.IsNull()) continue;
    const int64_t value_count = state.value_counts[value] += sign;
    if (value_count == 0) state.value_counts.erase(value);
    if (call.is_distinct && value_count != (sign > 0 ? 1 : 0)) continue;
    state.count += sign;
    if (call.function == kSumZero)
      state.sum = AddNumbers(state.sum, sign > 0 ? value : NegateNumber(value), call.result_type);
  }
}

Value RowFrame::ComputeBoundedResult(const AggregateCall& call, const RetractableState& state) const {
  if (call.function == kCount) return {state.count};
  if (call.function == kSumZero) return state.sum;
  if (state.count == 0) return {};
  if (call.function == kMin) return state.value_counts.begin()->first;
  if (call.function == kMax) return state.value_counts.rbegin()->first;
  Value result;
  for (const auto& [time, row] : rows_) {
    const Value& value = row[call.argument_column];
    if (value.IsNull()) continue;
    if (result.IsNull() || call.function == kLastValue) {
      result = value;
    } else if (call.function == kListAgg) {
      std::get<std::string>(result.data) += call.delimiter + value.Get<std::string>();
    }
  }
  return result;
}

Row RowFrame::ComputeResults() const {
  Row results;
  aggregator_.AppendResults(accumulators_, results);
  for (size_t index = 0; index < states_.size(); ++index)
    results.push_back(ComputeBoundedResult(node_.aggregates[index], states_[index]));
  for (const LagCall& lag : node_.lags) {
    results.push_back(lag.offset < std::ssize(rows_) ? std::next(rows_.rbegin(), lag.offset)->second[lag.column]
                                                     : Value{});
  }
  return results;
}

// The value is (rows, accumulators, sums).
Value RowFrame::Encode() const {
  Row rows;
  for (const auto& [time, row] : rows_) rows.push_back({row});
  Row sums;
  for (const RetractableState& state : states_) sums.push_back(state.sum);
  return {Row{{std::move(rows)}, EncodeAccumulators(accumulators_), {std::move(sums)}}};
}

void RowFrame::Decode(const Value& value) {
  const Row& fields = value.Get<Row>();
  for (const Value& row : fields.at(0).Get<Row>()) AddRow(row.Get<Row>());
  accumulators_ = DecodeAccumulators(fields.at(1));
  for (size_t index = 0; index < states_.size(); ++index) states_[index].sum = fields.at(2).Get<Row>().at(index);
}

}  // namespace lockstep
