#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <span>
#include <vector>

#include "native/row_block.h"

namespace lockstep {

// Reads rows of a set of blocks, some of which may be paged. It keeps copies of the paged rows that it has read last,
// because a few rows of a page are usually read several times. Not thread-safe.
class BlockReader {
 public:
  // `types` must outlive the reader.
  BlockReader(std::span<const DataType> types, size_t max_copied_byte_size)
      : types_(types), max_copied_byte_size_(max_copied_byte_size) {}

  // `block` may be null. Call DiscardCopies before reading other rows at the same positions.
  void SetBlock(uint32_t block_index, std::shared_ptr<const RowBlock> block);
  bool HasPagedBlocks() const { return paged_block_count_ != 0; }

  // As TakeBlockRows.
  ColumnPtr TakeRows(size_t column_index, std::span<const uint32_t> rows);

  void DiscardCopies();

 private:
  bool IsPaged(uint32_t row) const;
  void CopyRows(std::vector<uint32_t> rows);

  std::span<const DataType> types_;
  size_t max_copied_byte_size_;
  std::vector<std::shared_ptr<const RowBlock>> blocks_;
  size_t paged_block_count_ = 0;
  std::vector<std::shared_ptr<const RowBlock>> loaded_blocks_;  // They replace their originals in `pointers_`.
  std::vector<std::unique_ptr<RowBlock>> copies_;
  std::vector<const RowBlock*> pointers_;                   // To `blocks_` and then to `copies_`.
  absl::flat_hash_map<uint32_t, uint32_t> copy_positions_;  // In `copies_`, by row.
  size_t copied_byte_size_ = 0;
};

}  // namespace lockstep
