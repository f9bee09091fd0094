#pragma once

#include <memory>

#include "native/aggregate/hop_merger.h"

// The number of distinct values of each key in successive windows, at a cost that follows the values that enter and
// leave a window instead of all its values.
//
// Groups of values have the keys and then the value as their key, and no accumulators. Groups of counts have the keys,
// and as partials one of the key's values and the count. That value gives the row a key group that its operator
// instance owns, so a snapshot of counts can be divided like one of values. A count can be 0.
namespace lockstep {

std::shared_ptr<const RecordLayout> CreateCountLayout(const DataType& value_type);

// Returns groups of counts, with `count` for each of `values` that is not NULL.
Batch ConvertToCounts(Batch values, int64_t count);

// Merges slices of values into counts. The arguments must outlive the merger.
std::unique_ptr<HopMerger> CreateDistinctHopCounter(const SliceTables& slices, const WindowAssigner& assigner,
                                                    const GroupContext& count_context);

}  // namespace lockstep
