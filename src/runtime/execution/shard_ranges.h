#pragma once

#include <span>
#include <vector>

#include "state/key_hash.h"

namespace lockstep {

// Divides a node's `node_ranges` into the first shards of a keyed operator: about `min_count` to `max_count`, and at
// least one for each range. `stored_ranges` are those of the operator's restored shards. They reflect the load that
// earlier attempts measured, and a shard that keeps its range reads no rows of others.
std::vector<KeyGroupRange> ChooseShardRanges(std::span<const KeyGroupRange> node_ranges,
                                             std::vector<KeyGroupRange> stored_ranges, size_t min_count,
                                             size_t max_count);

}  // namespace lockstep
