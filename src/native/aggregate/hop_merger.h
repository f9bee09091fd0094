#pragma once

#include <cstdint>
#include <memory>

#include "native/aggregate/slice_tables.h"

namespace lockstep {

// Computes the groups of successive HOP windows from their slices, in bounded steps. All that it holds is derived from
// the slices, so it has no snapshot. Not thread-safe.
class HopMerger {
 public:
  virtual ~HopMerger() = default;

  // Works on the window that ends at `window_end` and reduces `row_budget`, which is positive, by the groups merged.
  // Returns the window's groups, or nullptr if it needs another call for the same window. The table must not be
  // changed, and is valid until the slices change. `window_end` never decreases, and the window has a slice.
  virtual std::shared_ptr<const GroupTable> MergeWindow(int64_t window_end, size_t& row_budget) = 0;

  // Must be called, between windows, with partials that were folded into the slices of earlier windows.
  virtual void NoteLateRows(const Batch& /*partials*/) {}
};

// The arguments of both functions must outlive the merger, and `slices` must have no slice before the window.

// Merges every slice for each window, in Flink's order.
std::unique_ptr<HopMerger> CreateDirectHopMerger(const SliceTables& slices, const WindowAssigner& assigner,
                                                 const GroupContext& context);

// Merges each slice a constant number of times, whatever the number of slices in a window. Only for accumulators that
// are insensitive to order and do not grow with their rows.
std::unique_ptr<HopMerger> CreateTwoStackHopMerger(const SliceTables& slices, const WindowAssigner& assigner,
                                                   const GroupContext& context);

}  // namespace lockstep
