#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "native/aggregate/accumulator.h"
#include "native/aggregate/distinct_reducer.h"
#include "plan/logical_plan.h"
#include "types/batch.h"

namespace lockstep {

// The bounds of the windows of consecutive rows. A span of one element applies to every row.
struct WindowColumns {
  std::span<const int64_t> starts;
  std::span<const int64_t> ends;
};

// What the native operators need to know about one WindowAggregateNode. It depends on no other query, and so defines
// the layout of the node's state in snapshots: the keys, then one partial for each accumulator. An aggregate over
// attached windows has the window's start as a further BIGINT key. Immutable.
class AggregateDefinition {
 public:
  AggregateDefinition(LogicalNodePtr node, bool needs_sort_keys);

  const WindowAggregateNode& aggregate() const { return std::get<WindowAggregateNode>(node_->operation); }
  bool has_attached_windows() const { return aggregate().time_column < 0; }
  size_t key_count() const { return aggregate().key_columns.size() + (has_attached_windows() ? 1 : 0); }
  size_t result_column_count() const { return node_->schema.size(); }
  DataType GetArgumentType(const AggregateCall& call) const;

  // Without duplicates. Their column numbers refer to the node's input.
  const std::vector<AccumulatorSpec>& accumulators() const { return accumulators_; }

  // The windows that the operators assign. Attached windows are tumbling windows of 1 ms over window_end - 1.
  const WindowSpec& window() const { return window_; }

  // Returns the node's output for `groups`, which has keys and partials. Attached windows ignore `windows.starts`.
  // If a DISTINCT set has spilled, the sets of each DISTINCT call follow, for distinct_spill_operator.h to reduce.
  Batch ComputeResults(const Batch& groups, WindowColumns windows) const;

  // The same for the groups from `first_slot` on of a table whose groups only grow between the calls with `reducers`.
  Batch ComputeResults(const Batch& groups, WindowColumns windows, DistinctReducers& reducers, size_t first_slot) const;

 private:
  ColumnPtr ComputeSortKeys(const Batch& results, WindowColumns windows) const;

  LogicalNodePtr node_;
  bool needs_sort_keys_;
  WindowSpec window_;
  std::vector<AccumulatorSpec> accumulators_;
  std::vector<std::vector<int>> accumulators_by_call_;
};

// Returns why the result of a WindowAggregateNode depends on the order of its input rows, or an empty string.
std::string DescribeAggregateOrderSensitivity(const LogicalNode& node);

// Returns the index of `element` in `elements`, to which it is appended if it is absent.
template <typename T>
int FindOrAppend(std::vector<T>& elements, const T& element) {
  const auto index = std::ranges::find(elements, element) - elements.begin();
  if (index == std::ssize(elements)) elements.push_back(element);
  return static_cast<int>(index);
}

}  // namespace lockstep
