#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "native/row_block.h"
#include "native/row_store.h"

namespace lockstep {

// Append-only rows in blocks, which a snapshot shares and which can move to pages. A row's position is as for
// TakeBlockRows. Not thread-safe.
class BlockRows {
 public:
  // `types` must outlive this object.
  explicit BlockRows(std::span<const DataType> types) : types_(types) {}

  void Append(std::span<const ColumnPtr> columns, std::span<const uint32_t> rows);

  // Moves the full blocks to pages, and the last one if it has `min_byte_size`.
  void MoveToPages(PageAllocator& pages, size_t min_byte_size);

  // Removes the first block, which changes all positions, and returns its rows.
  Batch TakeFirstBlock();

  // Writes all rows. Full blocks are encoded later, and only once.
  void Snapshot(const std::string& header, BlockIdSequence& block_ids, StateWriter& writer);

  size_t block_count() const { return blocks_.size(); }
  std::shared_ptr<const RowBlock> GetBlock(size_t index) const { return blocks_[index].rows; }

  // Counts rows as groups.
  const OperatorMetrics& metrics() const { return metrics_; }

 private:
  struct Block {
    std::shared_ptr<RowBlock> rows;
    std::optional<uint64_t> block_id;  // In the last snapshot, unless it has grown since.
  };

  std::span<const DataType> types_;
  std::vector<Block> blocks_;
  size_t paged_block_count_ = 0;  // They are the first.
  OperatorMetrics metrics_;
};

}  // namespace lockstep
