#include "native/join/row_cache.h"

#include <algorithm>

#include "native/row_store.h"

namespace lockstep {

uint32_t RowCache::GetFreeRowCount() const {
  return kBlockRowCount - (block_order_.empty() ? 0 : blocks_[block_order_.back()]->row_count % kBlockRowCount);
}

void RowCache::AddBlock() {
  if (free_block_indexes_.empty()) {
    if (blocks_.size() == kNoRow / kBlockRowCount) throw JobError("an interval join cannot hold {} rows", kNoRow);
    free_block_indexes_.push_back(blocks_.size());
    blocks_.emplace_back();
    cached_row_counts_.push_back(0);
  }
  block_order_.push_back(free_block_indexes_.back());
  free_block_indexes_.pop_back();
  Block& block = *(blocks_[block_order_.back()] = std::make_unique<Block>());
  block.byte_size = sizeof(Block);
  for (const DataType& type : types_)
    block.byte_size += block.columns.emplace_back(type, kBlockRowCount).ComputeByteSize();
  byte_size_ += block.byte_size;
}

uint32_t RowCache::Append(std::span<const ColumnPtr> columns, size_t begin, uint32_t row_count) {
  if (block_order_.empty() || blocks_[block_order_.back()]->row_count == kBlockRowCount) AddBlock();
  Block& block = *blocks_[block_order_.back()];
  size_t string_byte_size = 0;
  for (size_t index = 0; index < types_.size(); ++index) {
    const Column& source = *columns[index];
    Column& target = block.columns[index];
    VisitStorage(source.storage(), [&]<typename T>() {
      const std::span elements(source.data<T>() + begin, row_count);
      std::ranges::copy(elements, target.mutable_data<T>() + block.row_count);
      if constexpr (std::is_same_v<T, StringRef>) {
        for (const StringRef& text : elements) string_byte_size += text.IsInline() ? 0 : text.size();
      }
    });
    if (source.nulls() != nullptr)
      std::copy_n(source.nulls() + begin, row_count, target.GetMutableNulls() + block.row_count);
    target.ShareStrings(source);
  }
  block.byte_size += string_byte_size;
  byte_size_ += string_byte_size;
  return block_order_.back() * kBlockRowCount + std::exchange(block.row_count, block.row_count + row_count);
}

ColumnPtr RowCache::TakeRows(size_t column_index, std::span<const uint32_t> rows) const {
  auto target = std::make_shared<Column>(types_[column_index], rows.size());
  VisitStorage(target->storage(), [&]<typename T>() {
    T* elements = target->mutable_data<T>();
    for (size_t index = 0; index < rows.size(); ++index) {
      const Column* source = rows[index] == kNoRow ? nullptr : &GetBlock(rows[index]).columns[column_index];
      if (source == nullptr || source->IsNull(rows[index] % kBlockRowCount)) {
        target->SetNull(index);
      } else {
        elements[index] = source->data<T>()[rows[index] % kBlockRowCount];
      }
    }
  });
  CopyStrings(*target, 0);
  return target;
}

Batch RowCache::ExportRows(std::span<const uint32_t> rows) const {
  Batch batch{rows.size()};
  for (size_t index = 0; index < types_.size(); ++index) batch.columns.push_back(TakeRows(index, rows));
  auto is_matched = std::make_shared<Column>(DataType{TypeKind::kBoolean}, rows.size());
  std::ranges::transform(rows, is_matched->mutable_data<uint8_t>(), [&](uint32_t row) { return IsMatched(row); });
  batch.columns.push_back(std::move(is_matched));
  return batch;
}

std::vector<uint32_t> RowCache::ImportRows(const Batch& rows) {
  std::vector<uint32_t> stored_rows;
  while (stored_rows.size() < rows.row_count) {
    const uint32_t count = std::min<size_t>(GetFreeRowCount(), rows.row_count - stored_rows.size());
    const uint32_t first_row = Append(rows.columns, stored_rows.size(), count);
    for (uint32_t row = first_row; row < first_row + count; ++row) {
      AddCachedRow(row);
      if (rows.columns.back()->data<uint8_t>()[stored_rows.size()] != 0) MarkMatched(row);
      stored_rows.push_back(row);
    }
  }
  return stored_rows;
}

void RowCache::SortRows(std::vector<uint32_t>& rows) const {
  constexpr uint32_t kWordCount = kBlockRowCount / 64;
  std::vector<uint64_t> words(blocks_.size() * kWordCount);
  for (const uint32_t row : rows) words[row / 64] |= uint64_t{1} << row % 64;
  rows.clear();
  for (const uint32_t block_index : block_order_) {
    for (uint32_t index = block_index * kWordCount; index < (block_index + 1) * kWordCount; ++index) {
      for (uint64_t word = words[index]; word != 0; word &= word - 1)
        rows.push_back(index * 64 + std::countr_zero(word));
    }
  }
}

void RowCache::FreeEvictedBlocks() {
  std::erase_if(block_order_, [&](uint32_t block_index) {
    std::unique_ptr<Block>& block = blocks_[block_index];
    if (cached_row_counts_[block_index] > 0 || block->row_count < kBlockRowCount) return false;
    byte_size_ -= block->byte_size;
    block.reset();
    free_block_indexes_.push_back(block_index);
    return true;
  });
}

std::vector<uint32_t> RowCache::Compact(std::span<const uint32_t> rows) {
  std::vector<uint32_t> new_rows = InvertSelection(rows, blocks_.size() * kBlockRowCount);
  RowCache compacted(types_);
  for (size_t begin = 0; begin < rows.size(); begin += kBlockRowCount) {
    compacted.ImportRows(ExportRows(rows.subspan(begin, std::min<size_t>(kBlockRowCount, rows.size() - begin))));
  }
  *this = std::move(compacted);
  return new_rows;
}

}  // namespace lockstep
