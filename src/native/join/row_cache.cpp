#include "native/join/row_cache.h"

#include <algorithm>

namespace lockstep {
namespace {

// A block whose rows are due within this span is queued at once. A longer span is queued by halves.
constexpr int64_t kMinQueuedSpanMs = 4096;

// The share of the buffer manager's capacity for copies of spilled rows.
constexpr size_t kCopyDivisor = 16;

bool IsRowNeeded(int64_t eviction_time, int64_t flags, bool is_outer, int64_t watermark) {
  if (eviction_time == kMinWatermark || (flags & RowCache::kEvicted) != 0) return false;
  return eviction_time > watermark || (is_outer && (flags & RowCache::kMatched) == 0);
}

}  // namespace

RowCache::RowCache(const IntervalJoinSide& side, PageAllocator& pages, bool lists_matched_rows)
    : side_(&side),
      pages_(&pages),
      lists_matched_rows_(lists_matched_rows),
      reader_(side.stored_types, pages.manager()->capacity() / kCopyDivisor) {}

std::shared_ptr<const RowCache::EvictionTimes> RowCache::Contents::LoadEvictionTimes(int64_t reach) const {
  if (eviction_times) return eviction_times;
  auto times = std::make_shared_for_overwrite<EvictionTimes>();
  std::fill_n(times->begin(), rows->row_count(), kMinWatermark);
  for (const SpilledRow& row : index->LoadRows()) (*times)[row.offset] = row.timer_time + reach + 1;
  return times;
}

int64_t RowCache::GetEvictionTime(uint32_t row) const {
  return (*GetBlock(row).contents.LoadEvictionTimes(side_->reach))[row % kBlockRowCount];
}

uint32_t RowCache::GetFreeRowCount() const {
  return kBlockRowCount - (HasOpenBlock() ? blocks_[block_order_.back()]->contents.rows->row_count() : 0);
}

void RowCache::AddBlock() {
  if (free_block_indexes_.empty()) {
    if (blocks_.size() == kNoRow / kBlockRowCount) throw JobError("an interval join cannot hold {} rows", kNoRow);
    free_block_indexes_.push_back(blocks_.size());
    blocks_.emplace_back();
  }
  const uint32_t block_index = block_order_.emplace_back(free_block_indexes_.back());
  free_block_indexes_.pop_back();
  Block& block = *(blocks_[block_index] = std::make_unique<Block>());
  block.contents.rows = std::make_shared<RowBlock>(side_->stored_types);
  block.contents.eviction_times = std::make_shared_for_overwrite<EvictionTimes>();
  block.first_sequence_number = std::exchange(next_sequence_number_, next_sequence_number_ + kBlockRowCount);
  reader_.SetBlock(block_index, block.contents.rows);
  movable_byte_size_ += sizeof(EvictionTimes);
}

uint32_t RowCache::Append(std::span<const ColumnPtr> columns, size_t begin, uint32_t row_count, bool shares_strings) {
  if (!HasOpenBlock()) AddBlock();
  Block& block = *blocks_[block_order_.back()];
  const uint32_t offset = block.contents.rows->row_count();
  movable_byte_size_ -= block.contents.rows->GetByteSize();
  block.contents.rows->Append(columns, RowList(begin, row_count), shares_strings);
  movable_byte_size_ += block.contents.rows->GetByteSize();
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

void RowCache::MoveToPages() {
  for (const uint32_t block_index : block_order_) {
    Contents& contents = blocks_[block_index]->contents;
    blocks_[block_index]->is_found = std::vector<bool>();
    if (contents.index) continue;
    const Batch rows = contents.rows->GetRows();
    const std::vector<uint32_t> key_hashes = HashJoinKeys(*side_, rows.columns, rows.row_count);
    const auto* times = rows.columns[side_->time_index]->data<Timestamp>();
    std::vector<SpilledRow> spilled_rows;
    spilled_rows.reserve(rows.row_count);
    for (uint32_t offset = 0; offset < rows.row_count; ++offset) {
      const int64_t eviction_time = (*contents.eviction_times)[offset];
      if (eviction_time == kMinWatermark) continue;
      spilled_rows.push_back(
          {times[offset].millis, eviction_time - side_->GetExpiryTime(0), key_hashes[offset], offset});
    }
    contents = {contents.rows->CopyToPage(*pages_), nullptr, std::make_shared<SpilledRowIndex>(spilled_rows, *pages_)};
    reader_.SetBlock(block_index, contents.rows);
  }
  UpdateSizes();
}

void RowCache::MarkLaterRows(RowDemand& demand, int64_t min_input_time) const {
  for (const uint32_t block_index : block_order_) {
    if (const auto& index = blocks_[block_index]->contents.index) index->MarkLaterRows(demand, min_input_time);
  }
}

// The oldest blocks come first, because their timers make later ones unnecessary.
void RowCache::FindSpilledRows(const RowDemand& demand, int64_t watermark,
                               const std::function<void(uint32_t first_row, std::vector<SpilledRow> rows)>& visit) {
  for (const uint32_t block_index : block_order_) {
    const Block& block = *blocks_[block_index];
    if (!block.contents.index) continue;
    std::vector<SpilledRow> rows = block.contents.index->FindRows(demand, side_->GetExpiration(watermark));
    std::erase_if(rows, [&](const SpilledRow& row) { return (block.marks.GetFlags(row.offset) & kEvicted) != 0; });
    if (!rows.empty()) visit(block_index * kBlockRowCount, std::move(rows));
  }
}

std::vector<SpilledRow> RowCache::LoadUnfoundRows(uint32_t first_row) const {
  if (!IsStored(first_row) || !GetBlock(first_row).contents.index) return {};
  const Block& block = GetBlock(first_row);
  std::vector<SpilledRow> rows = block.contents.index->LoadRows();
  if (!block.is_found.empty()) std::erase_if(rows, [&](const SpilledRow& row) { return block.is_found[row.offset]; });
  return rows;
}

bool RowCache::MarkFound(uint32_t row) {
  Block& block = GetBlock(row);
  block.is_found.resize(block.contents.rows->row_count());
  const bool is_new = !block.is_found[row % kBlockRowCount];
  block.is_found[row % kBlockRowCount] = true;
  return is_new;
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
      const std::shared_ptr<const EvictionTimes> eviction_times = block.contents.LoadEvictionTimes(side_->reach);
      for (uint32_t offset = 0; offset < block.contents.rows->row_count(); ++offset) {
        const int64_t eviction_time = (*eviction_times)[offset];
        if (eviction_time < time || (block.marks.GetFlags(offset) & skipped_flags) != 0) continue;
        ScheduleRow(block, block_index * kBlockRowCount + offset, eviction_time);
      }
    }
    min_unqueued_time_ = std::min(min_unqueued_time_, block.min_unqueued_time);
  }
}

int64_t RowCache::FindMinUnmatchedTime(const Block& block) const {
  int64_t min_time = kMaxWatermark;
  const auto visit_row = [&](uint32_t offset, int64_t time) {
    if ((block.marks.GetFlags(offset) & kMatched) == 0) min_time = std::min(min_time, time);
  };
  if (block.contents.index) {
    for (const SpilledRow& row : block.contents.index->LoadRows()) visit_row(row.offset, row.time);
    return min_time;
  }
  const Batch rows = block.contents.rows->GetRows();
  const auto* times = rows.columns[side_->time_index]->data<Timestamp>();
  for (uint32_t offset = 0; offset < rows.row_count; ++offset) {
    if ((*block.contents.eviction_times)[offset] != kMinWatermark) visit_row(offset, times[offset].millis);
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
  reader_.DiscardCopies();
  std::erase_if(block_order_, [&](uint32_t block_index) {
    std::unique_ptr<Block>& block = blocks_[block_index];
    if (block->max_eviction_time > max_time) return false;
    block->cached_row_count = 0;
    if (!block->contents.rows->IsFull() && watermark != kMaxWatermark) return false;
    block.reset();
    reader_.SetBlock(block_index, nullptr);
    free_block_indexes_.push_back(block_index);
    return true;
  });
  UpdateSizes();
}

void RowCache::UpdateSizes() {
  stored_row_count_ = cached_row_count_ = movable_byte_size_ = page_byte_size_ = fixed_byte_size_ = 0;
  for (const uint32_t block_index : block_order_) {
    const Block& block = *blocks_[block_index];
    const Contents& contents = block.contents;
    stored_row_count_ += contents.rows->row_count();
    cached_row_count_ += block.cached_row_count;
    fixed_byte_size_ += sizeof(Block) + block.marks.flags.size();
    if (contents.index) {
      page_byte_size_ += contents.rows->GetByteSize() + contents.index->GetByteSize();
    } else {
      movable_byte_size_ += contents.rows->GetByteSize() + sizeof(EvictionTimes);
    }
  }
}

OperatorMetrics RowCache::GetMetrics() const {
  return {cached_row_count_, movable_byte_size_ + page_byte_size_ + fixed_byte_size_ + due_rows_.GetByteSize(),
          page_byte_size_};
}

std::function<Batch()> RowCache::PrepareExport(const Block& block, int64_t watermark) const {
  return [contents = block.contents, marks = block.marks, is_outer = side_->is_outer, reach = side_->reach, watermark] {
    const std::shared_ptr<const RowBlock> rows = RowBlock::Load(contents.rows);
    const std::shared_ptr<const EvictionTimes> eviction_times = contents.LoadEvictionTimes(reach);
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
    if (IsRowNeeded(get_integer(0, row), get_integer(1, row), side_->is_outer, watermark)) needed_rows.push_back(row);
  }
  for (std::span<const uint32_t> remaining_rows = needed_rows; !remaining_rows.empty();) {
    const auto source_rows = remaining_rows.first(std::min<size_t>(GetFreeRowCount(), remaining_rows.size()));
    remaining_rows = remaining_rows.subspan(source_rows.size());
    const Batch part = lockstep::TakeRows(rows, source_rows);
    const uint32_t first_row = Append(part.columns, 0, part.row_count, /*shares_strings=*/false);
    for (uint32_t row = first_row; const uint32_t source_row : source_rows) {
      CacheRow(row, rows.columns[side_->time_index]->data<Timestamp>()[source_row].millis, get_integer(0, source_row));
      if (const int64_t flags = get_integer(1, source_row); flags != 0) SetFlag(row, flags);
      const std::string_view id = rows.columns.back()->data<StringRef>()[source_row].view();
      if (!id.empty()) SetRowId(row, std::string(id));
      ++row;
    }
    cached_row_count_ += part.row_count;
    on_import({first_row, part});
  }
}

void RowCache::Compact(int64_t watermark, const ImportCallback& on_import) {
  RowCache old_cache = std::exchange(*this, RowCache(*side_, *pages_, lists_matched_rows_));
  for (const uint32_t block_index : old_cache.block_order_) {
    const std::unique_ptr<Block> block = std::move(old_cache.blocks_[block_index]);
    ImportRows(PrepareExport(*block, watermark)(), watermark, on_import);
  }
}

}  // namespace lockstep
