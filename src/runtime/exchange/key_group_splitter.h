#pragma once

#include <span>
#include <vector>

#include "state/key_hash.h"
#include "types/batch.h"

namespace lockstep {

// Divides `range` into `count` consecutive ranges of nearly equal size, or fewer if it has fewer key groups.
std::vector<KeyGroupRange> DivideKeyGroups(KeyGroupRange range, size_t count);

// Returns the rows of each of the consecutive `ranges`, in their order. Every row must belong to one of them.
std::vector<Batch> SplitByKeyGroup(const Batch& batch, std::span<const int> key_columns,
                                   std::span<const KeyGroupRange> ranges);

// Returns the rows that belong to `range`.
Batch FilterByKeyGroup(const Batch& batch, std::span<const int> key_columns, KeyGroupRange range);

}  // namespace lockstep
