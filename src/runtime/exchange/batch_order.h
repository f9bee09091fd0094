#pragma once

#include <span>
#include <vector>

#include "types/batch.h"
#include "types/order_key.h"

namespace lockstep {

// `batch` must have order keys.
inline OrderKey GetOrderKey(const Batch& batch, size_t row) {
  return {batch.order.GetRanks()->data<int64_t>()[row], batch.order.partition_ids->data<int64_t>()[row],
          batch.order.positions->data<int64_t>()[row]};
}

// Returns the rows of the concatenated `slices`, stably sorted by watermark, or nothing if they are sorted already.
// Each slice must be sorted and not empty.
std::vector<uint32_t> SortByWatermark(std::span<const BatchSlice> slices);

// Merges batches that are each sorted by order key. Equal keys keep the order of `runs`. Without
// `may_share_partitions`, which is faster, the rows of each partition must ascend from run to run.
Batch MergeByOrderKey(std::span<const Batch> runs, bool may_share_partitions);
Batch MergeSlicesByOrderKey(std::span<const BatchSlice> slices, bool may_share_partitions);  // None is empty.

// Returns the first row of the sorted `slice` whose order key is at least `key`, or its end.
size_t FindFirstRowNotBelow(const BatchSlice& slice, const OrderKey& key);

}  // namespace lockstep
