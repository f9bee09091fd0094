#include "state/runs/hash_filter.h"

#include <algorithm>

#include "common/error.h"
#include "common/simd.h"

namespace lockstep {
namespace {

constexpr size_t kBitsPerHash = 20;
constexpr size_t kPrefetchDistance = 16;

using Lanes = uint32_t __attribute__((vector_size(32)));
using UnalignedLanes [[gnu::aligned(4), gnu::may_alias]] = Lanes;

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
    : HashFilter(hashes.size() * kBitsPerHash / (8 * sizeof(Lanes)) + 1, kMaxLaneCount) {
  RunVectorized([hashes, lanes = lanes_.data(), count = block_count_]() LOCKSTEP_INLINE {
    for (const uint64_t hash : hashes) {
      Lanes bits{};
      SetBits(hash, bits);
      reinterpret_cast<UnalignedLanes*>(lanes)[GetBlockIndex(hash, count)] |= bits;
    }
  });
}

HashFilter::HashFilter(std::string_view bytes) : HashFilter(bytes.size() / sizeof(Lanes), kMaxLaneCount) {
  LOCKSTEP_CHECK(!bytes.empty() && bytes.size() % sizeof(Lanes) == 0, "a filter has {} bytes", bytes.size());
  bytes.copy(reinterpret_cast<char*>(lanes_.data()), bytes.size());
}

HashFilter HashFilter::KeepLanes(size_t lane_count) const {
  LOCKSTEP_CHECK(lane_count <= lane_count_, "a filter keeps {} of {} lanes", lane_count, lane_count_);
  HashFilter result(block_count_, lane_count);
  for (size_t index = 0; index < block_count_; ++index) {
    std::memcpy(&result.lanes_[index * lane_count], &lanes_[index * lane_count_], sizeof(Lanes));
  }
  return result;
}

size_t HashFilter::SelectHashes(std::span<const uint64_t> hashes, uint32_t* indexes) const {
  const auto get_block = [lanes = lanes_.data(), count = block_count_, stride = lane_count_](uint64_t hash)
                             LOCKSTEP_INLINE { return lanes + GetBlockIndex(hash, count) * stride; };
  return RunVectorized([=, lane_count = static_cast<uint32_t>(lane_count_)]() LOCKSTEP_INLINE {
    for (const uint64_t hash : hashes.first(std::min(kPrefetchDistance, hashes.size())))
      __builtin_prefetch(get_block(hash));
    const Lanes kept_lanes = Lanes{0, 1, 2, 3, 4, 5, 6, 7} < lane_count;
    size_t count = 0;
    for (uint32_t index = 0; index < hashes.size(); ++index) {
      __builtin_prefetch(get_block(hashes[std::min(index + kPrefetchDistance, hashes.size() - 1)]));
      Lanes bits{};
      SetBits(hashes[index], bits);
      indexes[count] = index;
      count += __builtin_reduce_or(bits & kept_lanes &
                                   ~*reinterpret_cast<const UnalignedLanes*>(get_block(hashes[index]))) == 0;
    }
    return count;
  });
}

}  // namespace lockstep
