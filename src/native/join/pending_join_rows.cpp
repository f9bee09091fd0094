#include "native/join/pending_join_rows.h"

namespace lockstep {

void PendingJoinRows::BorrowRows(const Batch& input) {
  if (input.row_count == 0) return;
  const RowOrder& order = input.order;
  LOCKSTEP_CHECK(order.watermarks && order.positions, "a batch of {} rows has no order keys", input.row_count);
  Batch rows{input.row_count, input.columns};
  rows.columns.insert(rows.columns.end(), {order.watermarks, order.GetRanks(), order.partition_ids, order.positions});
  AddBatch(std::move(rows));
}

void PendingJoinRows::AddBatch(Batch rows) {
  batches_.push_back({std::move(rows)});
  if (batches_.size() == 1) OpenBatch();
}

void PendingJoinRows::CopyBorrowedRows() {
  if (IsEmpty() || batches_.back().byte_size != 0) return;
  auto& [rows, byte_size] = batches_.back();
  rows = CopyRows(rows.columns, MakeRowRange(batches_.size() == 1 ? row_ : 0, rows.row_count));
  byte_size_ += byte_size = rows.ComputeByteSize();
  if (batches_.size() == 1) OpenBatch();
}

void PendingJoinRows::OpenBatch() {
  std::ranges::transform(std::span(batch().columns).last(kRankColumnCount), rank_columns_.begin(),
                         [](const ColumnPtr& column) { return column->data<int64_t>(); });
  row_ = 0;
  LoadRank();
}

void PendingJoinRows::RemoveBatch() {
  byte_size_ -= batches_.front().byte_size;
  batches_.pop_front();
  if (!IsEmpty()) OpenBatch();
}

void PendingJoinRows::Snapshot(const std::string& header, BlockIdSequence& block_ids, StateWriter& writer) const {
  for (const auto& [rows, byte_size] : batches_) {
    WriteBlocks(header, side_.PrependKeyColumns(rows), MakeRowRange(&rows == &batch() ? row_ : 0, rows.row_count),
                block_ids, writer);
  }
}

void PendingJoinRows::Restore(const Batch& rows) {
  if (rows.row_count == 0) return;
  AddBatch(
      {rows.row_count, {rows.columns.begin() + static_cast<ptrdiff_t>(side_.key_column_count), rows.columns.end()}});
  CopyBorrowedRows();
}

}  // namespace lockstep
