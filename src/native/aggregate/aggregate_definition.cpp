#include "native/aggregate/aggregate_definition.h"

#include <algorithm>

#include "native/aggregate/aggregate_call.h"
#include "native/row_store.h"
#include "native/sort_key.h"

namespace lockstep {
namespace {

DataType GetCallArgumentType(const LogicalNode& node, const AggregateCall& call) {
  return call.argument_column < 0 ? DataType{} : node.inputs[0]->schema[call.argument_column].type;
}

// Sets each row of `elements` to `convert(bound)`, where `bounds` has one element or one for each row.
template <typename T, typename Convert>
void ConvertBounds(std::span<const int64_t> bounds, Convert convert, std::span<T> elements) {
  if (bounds.size() == 1) {
    std::ranges::fill(elements, T{convert(bounds[0])});
  } else {
    std::ranges::transform(bounds, elements.begin(), [&](int64_t bound) { return T{convert(bound)}; });
  }
}

template <typename Convert = std::identity>
ColumnPtr MakeTimestampColumn(const DataType& type, size_t row_count, std::span<const int64_t> bounds,
                              Convert convert = {}) {
  auto column = std::make_shared<Column>(type, row_count);
  ConvertBounds(bounds, convert, std::span(column->mutable_data<Timestamp>(), row_count));
  return column;
}

template <typename Convert = std::identity>
std::vector<int64_t> ExpandBounds(size_t row_count, std::span<const int64_t> bounds, Convert convert = {}) {
  std::vector<int64_t> times(row_count);
  ConvertBounds(bounds, convert, std::span(times));
  return times;
}

}  // namespace

AggregateDefinition::AggregateDefinition(LogicalNodePtr node, bool needs_sort_keys)
    : node_(std::move(node)), needs_sort_keys_(needs_sort_keys), window_(aggregate().window.spec) {
  if (has_attached_windows()) window_ = {.size = 1, .step = 1, .time_zone = window_.time_zone};
  for (const AggregateCall& call : aggregate().aggregates) {
    std::vector<int>& indexes = accumulators_by_call_.emplace_back();
    for (const AccumulatorSpec& spec : ListAccumulators(call, GetCallArgumentType(*node_, call))) {
      indexes.push_back(FindOrAppend(accumulators_, spec));
    }
  }
}

DataType AggregateDefinition::GetArgumentType(const AggregateCall& call) const {
  return GetCallArgumentType(*node_, call);
}

Batch AggregateDefinition::ComputeResults(const Batch& groups, WindowColumns windows) const {
  DistinctReducers reducers;
  return ComputeResults(groups, windows, reducers, 0);
}

Batch AggregateDefinition::ComputeResults(const Batch& groups, WindowColumns windows, DistinctReducers& reducers,
                                          size_t first_slot) const {
  const size_t row_count = groups.row_count;
  const auto keys_end = groups.columns.begin() + std::ssize(aggregate().key_columns);
  if (has_attached_windows()) windows.starts = {(*keys_end)->data<int64_t>(), row_count};
  Batch results{.row_count = row_count, .columns = {groups.columns.begin(), keys_end}};
  std::vector<ColumnPtr> distinct_sets;
  bool is_complete = true;
  for (size_t index = 0; index < accumulators_by_call_.size(); ++index) {
    const AggregateCall& call = aggregate().aggregates[index];
    std::vector<ColumnPtr> partials;
    for (const int accumulator : accumulators_by_call_[index]) {
      partials.push_back(groups.columns[key_count() + accumulator]);
    }
    if (NeedsDistinctValues(call)) {
      DistinctReducer& reducer = reducers.try_emplace(index, call, GetCallArgumentType(*node_, call)).first->second;
      DistinctReducer::Results reduced = reducer.ComputeResults(*distinct_sets.emplace_back(partials[0]), first_slot);
      results.columns.push_back(std::move(reduced.values));
      is_complete &= reduced.is_complete;
    } else {
      results.columns.push_back(ComputeCallResults(call, partials));
    }
  }
  const auto get_next_type = [&]() -> const DataType& { return node_->schema[results.columns.size()].type; };
  results.columns.push_back(MakeTimestampColumn(get_next_type(), row_count, windows.starts));
  results.columns.push_back(MakeTimestampColumn(get_next_type(), row_count, windows.ends));
  results.columns.push_back(MakeTimestampColumn(get_next_type(), row_count, windows.ends,
                                                [&](int64_t end) { return window_.GetWindowTime(end); }));
  if (needs_sort_keys_) results.order.sort_keys = ComputeSortKeys(results, windows);
  if (!is_complete) std::ranges::move(distinct_sets, std::back_inserter(results.columns));
  return results;
}

ColumnPtr AggregateDefinition::ComputeSortKeys(const Batch& results, WindowColumns windows) const {
  const auto get_fire_time = [&](int64_t end) { return window_.GetFireTime(end); };
  return EncodeSortKeys({.fire_times = ExpandBounds(results.row_count, windows.ends, get_fire_time),
                         .window_ends = ExpandBounds(results.row_count, windows.ends),
                         .window_starts = ExpandBounds(results.row_count, windows.starts),
                         .keys = std::span(results.columns).first(aggregate().key_columns.size())});
}

std::string DescribeAggregateOrderSensitivity(const LogicalNode& node) {
  const auto& aggregate = std::get<WindowAggregateNode>(node.operation);
  std::string reason = DescribeCallsOrderSensitivity(aggregate.aggregates, node.inputs.front()->schema);
  if (!reason.empty()) return reason;
  if (aggregate.time_column >= 0 && aggregate.window.spec.kind == WindowKind::kSession) {
    return "a row joins only the sessions that are open when it arrives";
  }
  return "";
}

}  // namespace lockstep
