#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <vector>

#include "state/key_hash.h"
#include "types/batch.h"

// A row without key columns belongs to every range.
namespace lockstep {

// Divides `range` into `count` consecutive ranges of nearly equal size, or fewer if it has fewer key groups.
std::vector<KeyGroupRange> DivideKeyGroups(KeyGroupRange range, size_t count);

// Calls `consume` with the ascending rows of `batch` in each of the consecutive `ranges`, unless there are none. Every
// row must belong to one of them. It takes `part_row_count` rows for each range at a time, so that all calls for a part
// of the batch find that part in the cache. If each range has one of `target_indexes`, which count from 0, `consume`
// gets that index instead, with the rows of all its ranges.
void PartitionRows(const Batch& batch, std::span<const int> key_columns, std::span<const KeyGroupRange> ranges,
                   size_t part_row_count,
                   absl::FunctionRef<void(size_t range_index, std::span<const uint32_t> rows)> consume,
                   std::span<const uint16_t> target_indexes = {});

// Returns the rows of each of the consecutive `ranges`, in their order. Every row must belong to one of them.
std::vector<Batch> SplitByKeyGroup(const Batch& batch, std::span<const int> key_columns,
                                   std::span<const KeyGroupRange> ranges);

// Returns the rows that belong to `range`.
Batch FilterByKeyGroup(const Batch& batch, std::span<const int> key_columns, KeyGroupRange range);

}  // namespace lockstep
