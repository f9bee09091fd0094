#include "native/join/pending_join_rows.h"

#include "native/sort_key.h"

namespace lockstep {

void PendingJoinRows::BorrowRows(const Batch& input) {
  if (input.row_count == 0) return;
  const RowOrder& order = input.order;
  Batch rows{input.row_count, input.columns};
  if (order.sort_keys) {
    // The rows of a timer follow all rows with a watermark below its fire time.
    const auto* times = input.columns[side_.stored_columns[side_.time_index]]->data<Timestamp>();
    std::vector<int64_t> watermarks(input.row_count);
    for (size_t row = 0; row < input.row_count; ++row) {
      const int64_t fire_time = DecodeFireTime(order.sort_keys->data<StringRef>()[row].view());
      LOCKSTEP_CHECK(times[row].millis == fire_time, "a row with time {} was fired at {}", times[row].millis,
                     fire_time);
      watermarks[row] = fire_time - 1;
    }
    const ColumnPtr maximums = MakeBigIntColumn(std::vector(input.row_count, kMaxWatermark));
    rows.columns.insert(rows.columns.end(), {MakeBigIntColumn(watermarks), maximums, maximums, maximums});
  } else {
    LOCKSTEP_CHECK(order.watermarks && order.positions, "a batch of {} rows has no order keys", input.row_count);
    rows.columns.insert(rows.columns.end(), {order.watermarks, order.GetRanks(), order.partition_ids, order.positions});
  }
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

// Instances with rows that wait for a watermark can be merged, so a block may overlap the earlier ones.
void PendingJoinRows::Restore(const Batch& rows) {
  if (rows.row_count == 0) return;
  const auto get_rank = [](const Batch& batch, size_t row) {
    const auto get_part = [&](int index) {
      return std::span(batch.columns).last(kRankColumnCount)[index]->data<int64_t>()[row];
    };
    return RowRank{get_part(0), {get_part(1), get_part(2), get_part(3)}};
  };
  const auto columns = std::span(rows.columns).subspan(side_.key_column_count);
  std::vector<Batch> parts = {{rows.row_count, {columns.begin(), columns.end()}}};
  for (; !IsEmpty() && get_rank(batches_.back().rows, batches_.back().rows.row_count - 1) > get_rank(rows, 0);
       batches_.pop_back()) {
    parts.insert(parts.begin(), batches_.back().rows);
    byte_size_ -= batches_.back().byte_size;
  }
  const Batch merged = ConcatenateBatches(parts);
  std::vector<uint32_t> order = MakeRowRange(0, merged.row_count);
  std::ranges::stable_sort(order, {}, [&](uint32_t row) { return get_rank(merged, row); });
  AddBatch(TakeRows(merged, order));
  CopyBorrowedRows();
}

}  // namespace lockstep
