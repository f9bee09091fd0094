#pragma once

#include <memory>
#include <span>
#include <vector>

#include "state/key_hash.h"
#include "types/batch.h"

namespace lockstep {

// Divides `range` into `count` consecutive ranges of nearly equal size, or fewer if it has fewer key groups.
std::vector<KeyGroupRange> DivideKeyGroups(KeyGroupRange range, size_t count);

// The indexes of a batch's rows in each of the consecutive `ranges`. Every row must belong to one of them.
class KeyGroupSplit {
 public:
  KeyGroupSplit(const Batch& batch, std::span<const int> key_columns, std::span<const KeyGroupRange> ranges);

  std::span<const uint32_t> GetRows(size_t range_index) const { return parts_[range_index]; }

 private:
  void SelectRows(std::span<const uint64_t> hashes, std::span<const KeyGroupRange> ranges);
  void SortRows(std::span<uint64_t> hashes, std::span<const KeyGroupRange> ranges);

  std::unique_ptr<uint32_t[]> rows_;
  std::vector<std::span<const uint32_t>> parts_;
};

// Returns the rows of each of the consecutive `ranges`, in their order. Every row must belong to one of them.
std::vector<Batch> SplitByKeyGroup(const Batch& batch, std::span<const int> key_columns,
                                   std::span<const KeyGroupRange> ranges);

// Returns the rows that belong to `range`.
Batch FilterByKeyGroup(const Batch& batch, std::span<const int> key_columns, KeyGroupRange range);

}  // namespace lockstep
