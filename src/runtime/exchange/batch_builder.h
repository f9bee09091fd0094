#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>

#include "types/batch.h"

namespace lockstep {

// Fills the columns of a batch of known size from consecutive pieces, which must all have the same columns. A column's
// slot is its index in kOrderColumns, or kFirstDataSlot plus its index in Batch::columns.
class BatchBuilder {
 public:
  static constexpr size_t kFirstDataSlot = kOrderColumns.size();

  explicit BatchBuilder(size_t row_count) : row_count_(row_count) {}

  void AppendSlice(const BatchSlice& slice);

  // For a piece that the caller writes: it fills each of its columns from next_row(), and then calls FinishPiece.
  // These throw JobError if the piece's columns differ from the first one's.
  size_t next_row() const { return next_row_; }
  Column& GetColumn(size_t slot, const DataType& type);
  void FinishPiece(size_t row_count);

  // The pieces must have filled every row.
  Batch Finish() &&;

 private:
  size_t row_count_;
  size_t next_row_ = 0;
  size_t column_count_ = 0;
  size_t piece_column_count_ = 0;
  absl::InlinedVector<std::shared_ptr<Column>, 16> columns_;  // By slot.
};

}  // namespace lockstep
