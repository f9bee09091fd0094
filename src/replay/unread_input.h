#pragma once

#include <optional>
#include <string>
#include <vector>

#include "connectors/connector.h"

// The end of a bounded input emits every window, complete or not, and a query without state has no watermark. So only
// the records after such a job's positions show whether it has read all those of the windows up to a boundary.
namespace lockstep {

// What an earlier job has left of a table.
struct UnreadTable {
  int table_index = 0;                    // Of the plan that reads it now.
  std::vector<PartitionInfo> partitions;  // They start at the earlier job's positions.
  int64_t lookahead_ms = 0;               // The greatest ComputeLookahead of the earlier job's queries.
  // What decides which records are late for the earlier job's windows: the greatest delay of its WATERMARK if that is
  // known, and else that expression over the stored row of the table with `table_index`.
  std::optional<int64_t> watermark_delay_ms;
  ExpressionPtr watermark;
};

// Describes a record of `tables` that is not late and can affect a window up to the plan's 'lockstep.window-end.after',
// or a partition that can still get one. Returns nothing if those windows are complete. Blocks.
std::optional<std::string> FindUnreadInput(const LogicalPlan& plan, const JobConnectors& connectors,
                                           const std::vector<UnreadTable>& tables);

}  // namespace lockstep
