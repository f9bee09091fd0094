#pragma once

#include <bitset>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "types/batch.h"

namespace lockstep {

// The rows of one side of an interval join. They expire roughly in order of arrival, so they are stored in blocks that
// are freed whole, and are rarely moved. Not thread-safe.
class RowCache {
 public:
  static constexpr uint32_t kBlockRowCount = 4096;

  explicit RowCache(std::vector<DataType> types) : types_(std::move(types)) {}

  // How many rows the next Append can take.
  uint32_t GetFreeRowCount() const;

  // Stores `row_count` rows of `columns` from `begin` on, neither cached nor matched. They get consecutive numbers, and
  // the first is returned. The strings are shared, so `columns` should own little else.
  uint32_t Append(std::span<const ColumnPtr> columns, size_t begin, uint32_t row_count);

  // Counts the cached rows of each block. The caller knows which they are.
  void AddCachedRow(uint32_t row) { AddToCachedCount(row, 1); }
  void RemoveCachedRow(uint32_t row) { AddToCachedCount(row, -1); }

  void MarkMatched(uint32_t row) { GetBlock(row).is_matched.set(row % kBlockRowCount); }
  bool IsMatched(uint32_t row) const { return GetBlock(row).is_matched[row % kBlockRowCount]; }

  // Returns a column with its own strings. kNoRow gives NULL.
  ColumnPtr TakeRows(size_t column_index, std::span<const uint32_t> rows) const;

  // Returns all columns and then whether each row has matched.
  Batch ExportRows(std::span<const uint32_t> rows) const;

  // Stores all of a result of ExportRows as cached rows, and returns their numbers.
  std::vector<uint32_t> ImportRows(const Batch& rows);

  // Puts distinct rows in their order of arrival.
  void SortRows(std::vector<uint32_t>& rows) const;

  // Invalidates rows that are not cached.
  void FreeEvictedBlocks();

  // Whether a few long-lived rows keep most blocks from being freed.
  bool IsFragmented() const {
    return block_order_.size() * kBlockRowCount > 3 * cached_row_count_ + 4 * kBlockRowCount;
  }

  // Moves `rows`, the sorted cached rows, to new blocks, and returns the new number of each by its old one.
  std::vector<uint32_t> Compact(std::span<const uint32_t> rows);

  size_t cached_row_count() const { return cached_row_count_; }
  size_t byte_size() const { return byte_size_; }

 private:
  struct Block {
    std::vector<Column> columns;
    uint32_t row_count = 0;
    size_t byte_size = 0;
    std::bitset<kBlockRowCount> is_matched;
  };

  Block& GetBlock(uint32_t row) const { return *blocks_[row / kBlockRowCount]; }

  void AddToCachedCount(uint32_t row, int change) {
    cached_row_counts_[row / kBlockRowCount] += change;
    cached_row_count_ += change;
  }

  void AddBlock();

  std::vector<DataType> types_;
  std::vector<std::unique_ptr<Block>> blocks_;
  std::vector<int32_t> cached_row_counts_;  // By block index.
  std::vector<uint32_t> block_order_;       // The indexes of the blocks that are not null, from the oldest.
  std::vector<uint32_t> free_block_indexes_;
  size_t cached_row_count_ = 0;
  size_t byte_size_ = 0;
};

}  // namespace lockstep
