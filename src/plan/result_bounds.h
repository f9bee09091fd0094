#pragma once

#include <cstdint>
#include <map>
#include <span>

#include "plan/logical_plan.h"
#include "types/order_key.h"

// Limits a query's output to a range of windows. Only its last window operators are filtered, so state is unaffected.
namespace lockstep {

// Keeps the windows with `bounds.after` < window_end <= `bounds.until`. Throws PlanError if some result has no window.
LogicalNodePtr RestrictWindowEnds(const LogicalNodePtr& root, const WindowEndBounds& bounds);

// Makes each query keep the windows that start at or after its local time in `min_window_starts`, which may be empty,
// and all results without a window.
void RestrictWindowStarts(std::span<const int64_t> min_window_starts, LogicalPlan& plan);

// Whether some result is emitted as its input arrives, without waiting for a watermark.
bool EmitsRowsAtOnce(const LogicalNode& root);

// Returns the least window start from which the query's results are complete although it has missed the rows of each
// table up to a watermark. A table without an entry is read from its start. Throws PlanError if there is none.
int64_t FindFirstCompleteWindowStart(const LogicalNode& root, const std::map<int, int64_t>& max_watermarks_by_table);

}  // namespace lockstep
