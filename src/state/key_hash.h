#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "types/row_hash.h"

namespace lockstep {

// State is sharded by key group, the top bits of a key's hash. The hash is part of the checkpoint format.
inline constexpr int kKeyGroupBits = 16;
inline constexpr uint32_t kKeyGroupCount = uint32_t{1} << kKeyGroupBits;

constexpr uint32_t GetKeyGroup(uint64_t hash) { return static_cast<uint32_t>(hash >> (64 - kKeyGroupBits)); }

struct KeyGroupRange {
  uint32_t begin = 0;
  uint32_t end = kKeyGroupCount;

  uint32_t size() const { return end - begin; }
  bool Contains(uint32_t key_group) const { return key_group >= begin && key_group < end; }
  bool Contains(KeyGroupRange other) const { return other.begin >= begin && other.end <= end; }
  bool Overlaps(KeyGroupRange other) const { return other.begin < end && begin < other.end; }
  // `other` must overlap this range.
  KeyGroupRange Intersect(KeyGroupRange other) const {
    return {std::max(begin, other.begin), std::min(end, other.end)};
  }
  bool operator==(const KeyGroupRange& other) const = default;
};

}  // namespace lockstep
