#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace lockstep {

// A split-block Bloom filter of hashes. Its bytes are part of the checkpoint format. Immutable.
class HashFilter {
 public:
  explicit HashFilter(std::span<const uint64_t> hashes);
  explicit HashFilter(std::string_view bytes);

  // The second constructor takes those of a filter that is not folded.
  std::string_view GetBytes() const {
    return {reinterpret_cast<const char*>(blocks_.data()), blocks_.size() * sizeof(Block)};
  }

  // Returns a filter of half the size. The first folds raise the false positives from 0.04% to 1.3%, 18% and 70%.
  HashFilter Fold() const;
  int fold_count() const { return fold_count_; }

  // Writes the indexes of the `hashes` that may be in the filter, and returns their number.
  size_t SelectHashes(std::span<const uint64_t> hashes, uint32_t* indexes) const;

 private:
  struct alignas(32) Block {
    std::array<uint32_t, 8> lanes{};
  };

  HashFilter() = default;

  std::vector<Block> blocks_;
  uint64_t unfolded_block_count_ = 0;
  int fold_count_ = 0;
};

}  // namespace lockstep
