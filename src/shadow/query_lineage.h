#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "plan/logical_plan.h"

// Relates the output columns of a query to its windows, its keys and its input rows.
namespace lockstep {

// The output columns that identify a row's window. A missing column is -1; at most two are missing.
struct OutputWindowColumns {
  WindowSpec spec;
  int start_column = -1;
  int end_column = -1;
  int time_column = -1;
  // A column with less than millisecond precision has its value truncated to a multiple of this.
  int64_t start_unit_ms = 1;
  int64_t end_unit_ms = 1;  // Of `time_column` if there is no `end_column`.
};

// A maximal subtree of scans and calcs.
struct QueryInput {
  LogicalNodePtr node;
  std::vector<ExpressionPtr> keys;  // Over the node's output: one for each of QueryLineage::key_columns.
  ExpressionPtr event_time;         // Over the node's output; nullptr if no window is assigned to it.
  int64_t lookback_ms = 0;          // How far before an output window a contributing row can be, in a cascade.
};

struct QueryLineage {
  std::optional<OutputWindowColumns> window;
  // Output rows with certain values in these columns depend only on the input rows whose `keys` have those values.
  std::vector<int> key_columns;
  std::vector<QueryInput> inputs;  // From left to right.
};

// Considers only the output columns in `columns`.
QueryLineage TraceLineage(const LogicalNodePtr& root, const std::vector<int>& columns);

bool IsQueryInput(const LogicalNode& node);

// Returns the unit roundoff of the least precise floating-point SUM or AVG on which the output column depends, or 0.
double FindSumRoundoff(const LogicalNode& node, int column);

// Whether an outer join can pad the output column with NULL.
bool CanPadColumn(const LogicalNode& node, int column);

// Whether the output column is the result of a COUNT.
bool IsCountColumn(const LogicalNode& node, int column);

// Whether the subtree has an aggregate whose slice at `local_time` triggers Flink's row loss (section 10).
bool TriggersRowLossDefect(const LogicalNode& node, int64_t local_time);

}  // namespace lockstep
