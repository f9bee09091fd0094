#include "native/join/row_cache.h"

#include <algorithm>

namespace lockstep {
namespace {

// A block whose rows are due within this span is queued at once. A longer span is queued by halves.
constexpr int64_t kMinQueuedSpanMs = 4096;

bool IsRowNeeded(int64_t eviction_time, int64_t flags, bool is_outer, int64_t watermark) {
  if (eviction_time == kMinWatermark || (flags & RowCache::kEvicted) != 0) return false;
  return eviction_time > watermark || (is_outer && (flags & RowCache::kMatched) == 0);
}

}  // namespace

RowCache::RowCache(const IntervalJoinSide& side, bool lists_matched_rows)
    : side_(&side), lists_matched_rows_(lists_matched_rows), blocks_(1), block_rows_(1) {}

uint64_t RowCache::GetSequenceNumber(uint32_t row) const {
  const Block& block = GetBlock(row);
  const int64_t number = block.marks.sequence_numbers.empty() ? 0 : block.marks.sequence_numbers[row % kBlockRowCount];
  return number != 0 ? number : block.first_sequence_number + row % kBlockRowCount;
}

void RowCache::SetTransientRows(const Batch& rows) {
  blocks_.front().reset();
  if (rows.row_count == 0) return;
  blocks_.front() = std::make_unique<Block>();
  RowBlock& block = *(blocks_.front()->contents.rows = std::make_shared<RowBlock>(side_->stored_types));
  block.Append(rows.columns, RowList(0, rows.row_count), /*shares_strings=*/true);
  block_rows_.front() = &block;
}

uint32_t RowCache::GetFreeRowCount() const {
  return kBlockRowCount - (HasOpenBlock() ? blocks_[block_order_.back()]->contents.rows->row_count() : 0);
}

void RowCache::AddBlock() {
  if (free_block_indexes_.empty()) {
    if (blocks_.size() == kNoRow / kBlockRowCount) throw JobError("an interval join cannot hold {} rows", kNoRow);
    free_block_indexes_.push_back(blocks_.size());
    blocks_.emplace_back();
    block_rows_.emplace_back();
  }
  const uint32_t block_index = block_order_.emplace_back(free_block_indexes_.back());
  free_block_indexes_.pop_back();
  Block& block = *(blocks_[block_index] = std::make_unique<Block>());
  block.contents.rows = std::make_shared<RowBlock>(side_->stored_types);
  block.contents.eviction_times = std::make_shared_for_overwrite<EvictionTimes>();
  block.first_sequence_number = std::exchange(next_sequence_number_, next_sequence_number_ + kBlockRowCount);
  block_rows_[block_index] = block.contents.rows.get();
  byte_size_ += sizeof(EvictionTimes);
}

uint32_t RowCache::Append(std::span<const ColumnPtr> columns, size_t begin, uint32_t row_count, bool shares_strings) {
  if (!HasOpenBlock()) AddBlock();
  Block& block = *blocks_[block_order_.back()];
  const uint32_t offset = block.contents.rows->row_count();
  byte_size_ -= block.contents.rows->GetByteSize();
  block.contents.rows->Append(columns, RowList(begin, row_count), shares_strings);
  byte_size_ += block.contents.rows->GetByteSize();
  std::fill_n(block.contents.eviction_times->begin() + offset, row_count, kMinWatermark);
  block.is_changed = true;
  return block_order_.back() * kBlockRowCount + offset;
}

std::string_view RowCache::GetRowId(uint32_t row) const {
  const auto& ids = GetBlock(row).marks.ids;
  const auto entry = ids.find(row % kBlockRowCount);
  return entry == ids.end() ? std::string_view() : entry->second;
}

void RowCache::SetRowId(uint32_t row, std::string id) {
  GetBlock(row).marks.ids[row % kBlockRowCount] = std::move(id);
  GetBlock(row).is_changed = true;
}

std::vector<ColumnPtr> RowCache::TakeKeys(std::span<const uint32_t> rows) {
  std::vector<ColumnPtr> keys(side_->key_column_count);
  for (size_t index = 0; index < keys.size(); ++index) keys[index] = TakeRows(index, rows);
  return keys;
}

void RowCache::PopDueRows(size_t max_count, std::vector<uint32_t>& rows) {
  const int64_t time = GetNextDueTime();
  if (min_unqueued_time_ == time) QueueNextRows();
  if (due_rows_.HasDueTimer(time)) due_rows_.PopTimers(max_count, rows);
}

void RowCache::QueueNextRows() {
  const int64_t time = std::exchange(min_unqueued_time_, kMaxWatermark);
  const uint8_t skipped_flags = kEvicted | (lists_matched_rows_ ? 0 : kMatched);
  for (const uint32_t block_index : block_order_) {
    Block& block = *blocks_[block_index];
    if (block.min_unqueued_time == time) {
      block.queued_until = time + std::max((block.max_eviction_time - time) / 2, kMinQueuedSpanMs);
      block.min_unqueued_time = kMaxWatermark;
      for (uint32_t offset = 0; offset < block.contents.rows->row_count(); ++offset) {
        const int64_t eviction_time = (*block.contents.eviction_times)[offset];
        if (eviction_time < time || (block.marks.GetFlags(offset) & skipped_flags) != 0) continue;
        ScheduleRow(block, block_index * kBlockRowCount + offset, eviction_time);
      }
    }
    min_unqueued_time_ = std::min(min_unqueued_time_, block.min_unqueued_time);
  }
}

int64_t RowCache::FindMinUnmatchedTime(const Block& block) const {
  int64_t min_time = kMaxWatermark;
  const Batch rows = block.contents.rows->GetRows();
  const auto* times = rows.columns[side_->time_index]->data<Timestamp>();
  for (uint32_t offset = 0; offset < rows.row_count; ++offset) {
    if ((*block.contents.eviction_times)[offset] != kMinWatermark && (block.marks.GetFlags(offset) & kMatched) == 0)
      min_time = std::min(min_time, times[offset].millis);
  }
  return min_time;
}

int64_t RowCache::FindTimeBeforeUnmatchedRows(int64_t max_time) {
  for (const uint32_t block_index : block_order_) {
    Block& block = *blocks_[block_index];
    if (block.min_unmatched_time > max_time || block.min_unmatched_time == kMaxWatermark) continue;
    block.min_unmatched_time = FindMinUnmatchedTime(block);
    if (block.min_unmatched_time != kMaxWatermark) max_time = std::min(max_time, block.min_unmatched_time - 1);
  }
  return max_time;
}

void RowCache::FreeExpiredBlocks(int64_t watermark) {
  const int64_t max_time = std::min(watermark, GetNextDueTime() - 1);
  std::erase_if(block_order_, [&](uint32_t block_index) {
    std::unique_ptr<Block>& block = blocks_[block_index];
    if (block->max_eviction_time > max_time) return false;
    block->cached_row_count = 0;
    if (!block->contents.rows->IsFull() && watermark != kMaxWatermark) return false;
    block.reset();
    free_block_indexes_.push_back(block_index);
    return true;
  });
  UpdateSizes();
}

void RowCache::UpdateSizes() {
  stored_row_count_ = cached_row_count_ = byte_size_ = 0;
  for (const uint32_t block_index : block_order_) {
    const Block& block = *blocks_[block_index];
    const Contents& contents = block.contents;
    stored_row_count_ += contents.rows->row_count();
    cached_row_count_ += block.cached_row_count;
    byte_size_ += sizeof(Block) + block.marks.flags.size() + block.marks.sequence_numbers.size() * sizeof(int64_t) +
                  contents.rows->GetByteSize() + sizeof(EvictionTimes);
  }
}

OperatorMetrics RowCache::GetMetrics() const { return {cached_row_count_, byte_size_ + due_rows_.GetByteSize()}; }

std::function<Batch()> RowCache::PrepareExport(const Block& block, int64_t watermark) const {
  return [contents = block.contents, marks = block.marks, is_outer = side_->is_outer, watermark] {
    const auto& [rows, eviction_times] = contents;
    std::vector<uint32_t> offsets;
    std::vector<int64_t> times;
    std::vector<int64_t> flags;
    for (uint32_t offset = 0; offset < rows->row_count(); ++offset) {
      if (!IsRowNeeded((*eviction_times)[offset], marks.GetFlags(offset), is_outer, watermark)) continue;
      offsets.push_back(offset);
      times.push_back((*eviction_times)[offset]);
      flags.push_back(marks.GetFlags(offset));
    }
    auto ids = std::make_shared<Column>(DataType{TypeKind::kBytes}, offsets.size());
    for (size_t index = 0; index < offsets.size(); ++index) {
      const auto id = marks.ids.find(offsets[index]);
      ids->SetString(index, id == marks.ids.end() ? std::string_view("") : id->second);
    }
    Batch batch = lockstep::TakeRows(rows->GetRows(), offsets);
    batch.columns.insert(batch.columns.end(), {MakeBigIntColumn(times), MakeBigIntColumn(flags), std::move(ids)});
    if (!marks.sequence_numbers.empty())
      batch.columns.push_back(lockstep::TakeRows(*MakeBigIntColumn(marks.sequence_numbers), offsets));
    return batch;
  };
}

void RowCache::Snapshot(const std::string& header, int64_t watermark, BlockIdSequence& block_ids, StateWriter& writer) {
  for (const uint32_t block_index : block_order_) {
    Block& block = *blocks_[block_index];
    if (!std::exchange(block.is_changed, false) && writer.Reuse(block.block_id)) continue;
    block.block_id = block_ids.GenerateId();
    const auto create_block = [header, export_rows = PrepareExport(block, watermark)] {
      return StateBlock{header, export_rows()};
    };
    AddBlockToSnapshot(*block.contents.rows, block.block_id, create_block, writer);
  }
}

void RowCache::ImportRows(const Batch& rows, int64_t watermark, const ImportCallback& on_import) {
  const size_t column_count = side_->stored_types.size();
  const auto get_integer = [&](size_t index, uint32_t row) {
    return rows.columns[column_count + index]->data<int64_t>()[row];
  };
  std::vector<uint32_t> needed_rows;
  for (uint32_t row = 0; row < rows.row_count; ++row) {
    if (IsRowNeeded(get_integer(kEvictionTimeColumn, row), get_integer(kFlagsColumn, row), side_->is_outer, watermark))
      needed_rows.push_back(row);
  }
  for (std::span<const uint32_t> remaining_rows = needed_rows; !remaining_rows.empty();) {
    const auto source_rows = remaining_rows.first(std::min<size_t>(GetFreeRowCount(), remaining_rows.size()));
    remaining_rows = remaining_rows.subspan(source_rows.size());
    const Batch part = lockstep::TakeRows(rows, source_rows);
    const uint32_t first_row = Append(part.columns, 0, part.row_count, /*shares_strings=*/false);
    for (uint32_t row = first_row; const uint32_t source_row : source_rows) {
      CacheRow(row, rows.columns[side_->time_index]->data<Timestamp>()[source_row].millis,
               get_integer(kEvictionTimeColumn, source_row));
      if (const int64_t flags = get_integer(kFlagsColumn, source_row); flags != 0) SetFlag(row, flags);
      const std::string_view id = rows.columns[column_count + kIdColumn]->data<StringRef>()[source_row].view();
      if (!id.empty()) SetRowId(row, std::string(id));
      if (rows.columns.size() > column_count + kSequenceColumn) {
        std::vector<int64_t>& numbers = GetBlock(row).marks.sequence_numbers;
        numbers.resize(kBlockRowCount);
        numbers[row % kBlockRowCount] = get_integer(kSequenceColumn, source_row);
      }
      ++row;
    }
    cached_row_count_ += part.row_count;
    on_import({first_row, part});
  }
}

void RowCache::ReleaseBlocks(int64_t watermark, const std::function<void(const Batch& rows)>& consume) {
  RowCache old_cache = std::exchange(*this, RowCache(*side_, lists_matched_rows_));
  for (const uint32_t block_index : old_cache.block_order_) {
    const std::unique_ptr<Block> block = std::move(old_cache.blocks_[block_index]);
    consume(PrepareExport(*block, watermark)());
  }
}

}  // namespace lockstep
