#include "runtime/exchange/batch_builder.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace lockstep {

void BatchBuilder::AppendSlice(const BatchSlice& slice) {
  const size_t count = slice.end - slice.begin;
  const auto copy_rows = [&](size_t slot, const Column& source) {
    Column& target = GetColumn(slot, source.type());
    VisitStorage(source.storage(), [&]<typename T>() {
      std::copy_n(source.data<T>() + slice.begin, count, target.mutable_data<T>() + next_row_);
    });
    if (source.nulls() != nullptr)
      std::copy_n(source.nulls() + slice.begin, count, target.GetMutableNulls() + next_row_);
    target.ShareStrings(source);
  };
  const Batch& batch = *slice.batch;
  for (size_t index = 0; index < batch.columns.size(); ++index)
    copy_rows(kFirstDataSlot + index, *batch.columns[index]);
  for (size_t slot = 0; slot < kFirstDataSlot; ++slot) {
    if (const ColumnPtr& column = batch.order.*kOrderColumns[slot]) copy_rows(slot, *column);
  }
  FinishPiece(count);
}

Column& BatchBuilder::GetColumn(size_t slot, const DataType& type) {
  if (slot >= columns_.size()) columns_.resize(slot + 1);
  std::shared_ptr<Column>& column = columns_[slot];
  if (next_row_ == 0) {
    column = std::make_shared<Column>(type, row_count_);
    ++column_count_;
  } else if (!column || column->storage() != GetStorage(type)) {
    throw JobError("malformed data: only some batches of a stream have a column of {} in slot {}", type.ToString(),
                   slot);
  }
  ++piece_column_count_;
  return *column;
}

void BatchBuilder::FinishPiece(size_t row_count) {
  if (piece_column_count_ != column_count_) {
    throw JobError("malformed data: the batches of a stream have {} and {} columns", column_count_,
                   piece_column_count_);
  }
  piece_column_count_ = 0;
  next_row_ += row_count;
}

Batch BatchBuilder::Finish() && {
  LOCKSTEP_CHECK(next_row_ == row_count_, "{} of {} rows were written", next_row_, row_count_);
  columns_.resize(std::max(columns_.size(), kFirstDataSlot));
  Batch batch{row_count_,
              {std::make_move_iterator(columns_.begin() + kFirstDataSlot), std::make_move_iterator(columns_.end())}};
  for (size_t slot = 0; slot < kFirstDataSlot; ++slot) batch.order.*kOrderColumns[slot] = std::move(columns_[slot]);
  return batch;
}

}  // namespace lockstep
