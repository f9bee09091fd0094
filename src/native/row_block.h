#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "state/row_list.h"
#include "types/batch.h"

namespace lockstep {

// A bounded number of stored rows. One thread appends to it until it is full; then any thread may read it.
class RowBlock {
 public:
  static constexpr uint32_t kMaxRowCount = 4096;

  explicit RowBlock(std::span<const DataType> types);

  // Appends `rows` of the leading `columns`; they must fit. With `shares_strings` the block keeps all string buffers
  // of `columns` alive instead of copying, so those should hold little else.
  void Append(std::span<const ColumnPtr> columns, RowList rows, bool shares_strings);

  bool IsFull() const { return row_count_ == kMaxRowCount || string_byte_size_ >= kMaxStringByteSize; }
  uint32_t row_count() const { return row_count_; }
  size_t GetByteSize() const { return capacity_ * row_byte_size_ + string_byte_size_; }

  const Column& GetColumn(size_t index) const { return *columns_[index]; }

  // Append changes these columns. Rows taken from them stay valid and unchanged.
  Batch GetRows() const { return {row_count_, {columns_.begin(), columns_.end()}}; }

 private:
  static constexpr size_t kMaxStringByteSize = 1 << 20;

  std::vector<std::shared_ptr<Column>> columns_;
  uint32_t row_count_ = 0;
  size_t capacity_ = 0;
  size_t row_byte_size_ = 0;
  size_t string_byte_size_ = 0;
};

// Returns a column of `type` with its own strings. Row r is row r % kMaxRowCount of blocks[r / kMaxRowCount], and
// kNoRow gives NULL.
ColumnPtr TakeBlockRows(std::span<const RowBlock* const> blocks, const DataType& type, size_t column_index,
                        std::span<const uint32_t> rows);

}  // namespace lockstep
