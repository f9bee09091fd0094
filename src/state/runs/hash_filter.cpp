#include "state/runs/hash_filter.h"

#include <algorithm>

#include "common/error.h"
#include "common/simd.h"

namespace lockstep {
namespace {

constexpr size_t kBitsPerHash = 20;
constexpr size_t kPrefetchDistance = 16;

using Lanes = uint32_t __attribute__((vector_size(32), may_alias));

// The hashes of a filter share their high bits, and their low 16 bits are 0.
LOCKSTEP_INLINE inline uint64_t MixHash(uint64_t hash) { return (hash >> 16) * 0x9e3779b97f4a7c15; }

LOCKSTEP_INLINE inline size_t GetBlockIndex(uint64_t hash, uint64_t block_count) {
  return (MixHash(hash) >> 32) * block_count >> 32;
}

// Sets one bit in each lane.
LOCKSTEP_INLINE inline void SetBits(uint64_t hash, Lanes& lanes) {
  constexpr Lanes kMultipliers = {0x9e3779b1, 0x85ebca77, 0xc2b2ae3d, 0x27d4eb2f,
                                  0x165667b1, 0xd3a2646d, 0xfd7046c5, 0xb55a4f09};
  lanes |= (Lanes{} + 1) << (kMultipliers * static_cast<uint32_t>(MixHash(hash)) >> 27);
}

}  // namespace

HashFilter::HashFilter(std::span<const uint64_t> hashes)
    : blocks_(hashes.size() * kBitsPerHash / (8 * sizeof(Block)) + 1), unfolded_block_count_(blocks_.size()) {
  RunVectorized([hashes, blocks = reinterpret_cast<Lanes*>(blocks_.data()), count = blocks_.size()]() LOCKSTEP_INLINE {
    for (const uint64_t hash : hashes) SetBits(hash, blocks[GetBlockIndex(hash, count)]);
  });
}

HashFilter::HashFilter(std::string_view bytes)
    : blocks_(bytes.size() / sizeof(Block)), unfolded_block_count_(blocks_.size()) {
  LOCKSTEP_CHECK(!bytes.empty() && bytes.size() % sizeof(Block) == 0, "a filter has {} bytes", bytes.size());
  bytes.copy(reinterpret_cast<char*>(blocks_.data()), bytes.size());
}

HashFilter HashFilter::Fold() const {
  HashFilter folded;
  folded.unfolded_block_count_ = unfolded_block_count_;
  folded.fold_count_ = fold_count_ + 1;
  folded.blocks_.resize((blocks_.size() + 1) / 2);
  for (size_t index = 0; index < blocks_.size(); ++index) {
    reinterpret_cast<Lanes&>(folded.blocks_[index / 2]) |= reinterpret_cast<const Lanes&>(blocks_[index]);
  }
  return folded;
}

size_t HashFilter::SelectHashes(std::span<const uint64_t> hashes, uint32_t* indexes) const {
  const auto get_block = [blocks = reinterpret_cast<const Lanes*>(blocks_.data()), count = unfolded_block_count_,
                          shift = fold_count_](uint64_t hash)
                             LOCKSTEP_INLINE { return blocks + (GetBlockIndex(hash, count) >> shift); };
  return RunVectorized([=]() LOCKSTEP_INLINE {
    for (const uint64_t hash : hashes.first(std::min(kPrefetchDistance, hashes.size())))
      __builtin_prefetch(get_block(hash));
    size_t count = 0;
    for (uint32_t index = 0; index < hashes.size(); ++index) {
      __builtin_prefetch(get_block(hashes[std::min(index + kPrefetchDistance, hashes.size() - 1)]));
      Lanes bits{};
      SetBits(hashes[index], bits);
      indexes[count] = index;
      count += __builtin_reduce_or(bits & ~*get_block(hashes[index])) == 0;
    }
    return count;
  });
}

}  // namespace lockstep
