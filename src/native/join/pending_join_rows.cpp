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

RowRank PendingJoinRows::GetRank(const Batch& rows, size_t row) {
  const auto get_part = [&](int index) {
    return std::span(rows.columns).last(kRankColumnCount)[index]->data<int64_t>()[row];
  };
  return {get_part(0), {get_part(1), get_part(2), get_part(3)}};
}

void PendingJoinRows::AddBatch(Batch rows) {
  const RowRank last_rank = GetRank(rows, rows.row_count - 1);
  batches_.push_back({.rows = std::move(rows), .last_rank = last_rank});
  if (batches_.size() == 1) OpenBatch();
}

void PendingJoinRows::CopyBorrowedRows() {
  if (IsEmpty() || batches_.back().metrics.state_bytes != 0) return;
  Entry& entry = batches_.back();
  if (batches_.size() == 1 || !ShouldMoveToPages(pages_, metrics_.state_bytes)) {
    entry.rows = CopyRows(entry.rows.columns, MakeRowRange(batches_.size() == 1 ? row_ : 0, entry.rows.row_count));
    SetMetrics(entry, {.state_bytes = entry.rows.ComputeByteSize()});
    if (batches_.size() == 1) OpenBatch();
    return;
  }
  const Batch rows = side_.PrependKeyColumns(std::exchange(entry.rows, {}));
  for (const ColumnPtr& column : std::span(rows.columns).subspan(paged_types_.size()))
    paged_types_.push_back(column->type());
  BlockRows& paged_rows = entry.paged_rows.emplace(paged_types_);
  paged_rows.Append(rows.columns, MakeRowRange(0, rows.row_count));
  paged_rows.MoveToPages(pages_, 0);
  SetMetrics(entry, {0, paged_rows.metrics().state_bytes, paged_rows.metrics().page_bytes});
}

void PendingJoinRows::SetMetrics(Entry& entry, const OperatorMetrics& metrics) {
  metrics_ -= entry.metrics;
  metrics_ += entry.metrics = metrics;
}

void PendingJoinRows::LoadRows(Entry& entry) {
  if (!entry.paged_rows) return;
  std::vector<Batch> blocks;
  while (entry.paged_rows->block_count() != 0) blocks.push_back(entry.paged_rows->TakeFirstBlock());
  entry.paged_rows.reset();
  entry.rows = ConcatenateBatches(blocks);
  entry.rows.columns.erase(entry.rows.columns.begin(),
                           entry.rows.columns.begin() + static_cast<ptrdiff_t>(side_.key_column_count));
  SetMetrics(entry, {.state_bytes = entry.rows.ComputeByteSize()});
}

void PendingJoinRows::OpenBatch() {
  LoadRows(batches_.front());
  std::ranges::transform(std::span(batch().columns).last(kRankColumnCount), rank_columns_.begin(),
                         [](const ColumnPtr& column) { return column->data<int64_t>(); });
  row_ = 0;
  LoadRank();
}

void PendingJoinRows::RemoveBatch() {
  SetMetrics(batches_.front(), {});
  batches_.pop_front();
  if (!IsEmpty()) OpenBatch();
}

void PendingJoinRows::Snapshot(const std::string& header, BlockIdSequence& block_ids, StateWriter& writer) {
  for (auto& [rows, paged_rows, metrics, last_rank] : batches_) {
    if (paged_rows) {
      paged_rows->Snapshot(header, block_ids, writer);
      continue;
    }
    WriteBlocks(header, side_.PrependKeyColumns(rows), MakeRowRange(&rows == &batch() ? row_ : 0, rows.row_count),
                block_ids, writer);
  }
}

// Instances with rows that wait for a watermark can be merged, so a block may overlap the earlier ones.
void PendingJoinRows::Restore(const Batch& rows) {
  if (rows.row_count == 0) return;
  const auto columns = std::span(rows.columns).subspan(side_.key_column_count);
  std::vector<Batch> parts = {{rows.row_count, {columns.begin(), columns.end()}}};
  for (; !IsEmpty() && batches_.back().last_rank > GetRank(rows, 0); batches_.pop_back()) {
    LoadRows(batches_.back());
    parts.insert(parts.begin(), batches_.back().rows);
    SetMetrics(batches_.back(), {});
  }
  const Batch merged = ConcatenateBatches(parts);
  std::vector<uint32_t> order = MakeRowRange(0, merged.row_count);
  std::ranges::stable_sort(order, {}, [&](uint32_t row) { return GetRank(merged, row); });
  AddBatch(TakeRows(merged, order));
  CopyBorrowedRows();
}

}  // namespace lockstep
