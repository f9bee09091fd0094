#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace lockstep {

// A blocked Bloom filter of hashes. A hash sets one bit in each 32-bit lane of its block. Each lane takes 2.5 bits for
// each hash and rejects two thirds of the other hashes, so dropping lanes leaves a nearly optimal filter. Its bytes are
// part of the checkpoint format. Immutable.
class HashFilter {
 public:
  static constexpr size_t kMaxLaneCount = 8;

  explicit HashFilter(std::span<const uint64_t> hashes);
  explicit HashFilter(std::string_view bytes);

  // The second constructor takes those of a filter with all lanes.
  std::string_view GetBytes() const {
    return {reinterpret_cast<const char*>(lanes_.data()), block_count_ * lane_count_ * sizeof(uint32_t)};
  }

  size_t lane_count() const { return lane_count_; }
  HashFilter KeepLanes(size_t lane_count) const;

  // Writes the indexes of the `hashes` that may be in the filter, and returns their number.
  size_t SelectHashes(std::span<const uint64_t> hashes, uint32_t* indexes) const;

 private:
  // The padding lets a vector of kMaxLaneCount be loaded from each block.
  HashFilter(size_t block_count, size_t lane_count)
      : lanes_(block_count * lane_count + kMaxLaneCount), block_count_(block_count), lane_count_(lane_count) {}

  std::vector<uint32_t> lanes_;
  size_t block_count_;
  size_t lane_count_;
};

}  // namespace lockstep
