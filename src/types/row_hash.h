#pragma once

#include <cstdint>
#include <span>

#include "types/column.h"

namespace lockstep {

// Sets hashes[row] for every row of one or more key columns. Equal keys (CompareKeys) have equal hashes.
// The keys of one shard share their top bits, so a hash table must index with the low bits.
// The hash is part of the checkpoint format.
void HashKeys(std::span<const ColumnPtr> key_columns, std::span<uint64_t> hashes);

}  // namespace lockstep
