#pragma once

#include <array>
#include <cstdint>
#include <span>

namespace lockstep {

// Batches are folded in chunks, so that the records of a chunk's groups stay in cache for all accumulators.
inline constexpr size_t kChunkRowCount = 1024;

// Ascending indexes of rows within a chunk.
class ChunkSelection {
 public:
  // Selects the rows whose byte in `filter` is 1 and whose byte in `nulls` is 0. Either may be nullptr.
  void Select(const uint8_t* filter, const uint8_t* nulls, size_t row_count);

  std::span<const uint16_t> rows() const { return {rows_.data(), size_}; }

 private:
  std::array<uint16_t, kChunkRowCount + 32> rows_;
  size_t size_ = 0;
};

}  // namespace lockstep
