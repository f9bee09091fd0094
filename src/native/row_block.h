#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "common/buffer_manager.h"
#include "native/operator.h"
#include "state/row_list.h"
#include "types/batch.h"

namespace lockstep {

// A bounded number of stored rows, in columns or in a page. One thread appends to it until it is full; then any thread
// may read it.
class RowBlock {
 public:
  static constexpr uint32_t kMaxRowCount = 4096;

  explicit RowBlock(std::span<const DataType> types);

  // Appends `rows` of the leading `columns`; they must fit. With `shares_strings` the block keeps all string buffers
  // of `columns` alive instead of copying, so those should hold little else.
  void Append(std::span<const ColumnPtr> columns, RowList rows, bool shares_strings);

  bool IsFull() const { return row_count_ == kMaxRowCount || string_byte_size_ >= kMaxStringByteSize || IsPaged(); }
  bool IsPaged() const { return page_ != nullptr; }
  uint32_t row_count() const { return row_count_; }
  size_t GetByteSize() const { return capacity_ * row_byte_size_ + string_byte_size_; }
  OperatorMetrics GetMetrics() const;

  // Return full copies. The second may block, and returns `block` itself unless that is paged.
  std::shared_ptr<RowBlock> CopyToPage(PageAllocator& pages) const;
  static std::shared_ptr<const RowBlock> Load(std::shared_ptr<const RowBlock> block);

  // The block must not be paged. Append changes the columns; rows taken from them stay valid and unchanged.
  const Column& GetColumn(size_t index) const { return *columns_[index]; }
  Batch GetRows() const;

 private:
  static constexpr size_t kMaxStringByteSize = 256 << 10;

  struct PagedColumn {
    size_t position = 0;  // Of the elements.
    bool has_nulls = false;
  };

  std::vector<std::shared_ptr<Column>> columns_;  // Without rows if the block is paged.
  PagePtr page_;
  std::vector<PagedColumn> paged_columns_;
  uint32_t row_count_ = 0;
  size_t capacity_ = 0;
  size_t row_byte_size_ = 0;
  size_t string_byte_size_ = 0;
};

// Returns a column of `type` with its own strings. Row r is row r % kMaxRowCount of blocks[r / kMaxRowCount], which
// must not be paged, and kNoRow gives NULL.
ColumnPtr TakeBlockRows(std::span<const RowBlock* const> blocks, const DataType& type, size_t column_index,
                        std::span<const uint32_t> rows);

inline OperatorMetrics& operator-=(OperatorMetrics& metrics, const OperatorMetrics& other) {
  metrics.open_group_count -= other.open_group_count;
  metrics.state_bytes -= other.state_bytes;
  metrics.page_bytes -= other.page_bytes;
  return metrics;
}

// Adds the result of `create_block`, which reads `rows`, to `writer`. It is called later if `rows` is full.
void AddBlockToSnapshot(const RowBlock& rows, uint64_t block_id, const std::function<StateBlock()>& create_block,
                        StateWriter& writer);

// Whether an operator should move its `table_bytes` to pages. That is so well before the runtime would spill it.
bool ShouldMoveToPages(const PageAllocator& pages, size_t table_bytes);

}  // namespace lockstep
