#include "native/join/block_reader.h"

#include <algorithm>

#include "native/row_store.h"

namespace lockstep {
namespace {

// A block is kept whole if this share of its rows is read.
constexpr int kWholeBlockDivisor = 2;

}  // namespace

void BlockReader::SetBlock(uint32_t block_index, std::shared_ptr<const RowBlock> block) {
  if (block_index == blocks_.size()) {
    blocks_.emplace_back();
    pointers_.insert(pointers_.begin() + block_index, nullptr);
  }
  paged_block_count_ +=
      int{block && block->IsPaged()} - int{blocks_.at(block_index) && blocks_[block_index]->IsPaged()};
  pointers_[block_index] = block.get();
  blocks_[block_index] = std::move(block);
}

bool BlockReader::IsPaged(uint32_t row) const {
  return row != kNoRow && pointers_[row / RowBlock::kMaxRowCount]->IsPaged();
}

ColumnPtr BlockReader::TakeRows(size_t column_index, std::span<const uint32_t> rows) {
  if (!HasPagedBlocks()) return TakeBlockRows(pointers_, types_[column_index], column_index, rows);
  const auto is_paged = std::bind_front(&BlockReader::IsPaged, this);
  const auto is_missing = [&](uint32_t row) { return is_paged(row) && !copy_positions_.contains(row); };
  if (std::ranges::any_of(rows, is_missing)) {
    if (copied_byte_size_ > max_copied_byte_size_) DiscardCopies();
    std::vector<uint32_t> missing_rows;
    std::ranges::copy_if(rows, std::back_inserter(missing_rows), is_missing);
    CopyRows(std::move(missing_rows));
  }
  std::vector<uint32_t> positions(rows.begin(), rows.end());
  for (uint32_t& position : positions) {
    if (is_paged(position)) position = blocks_.size() * RowBlock::kMaxRowCount + copy_positions_.at(position);
  }
  return TakeBlockRows(pointers_, types_[column_index], column_index, positions);
}

void BlockReader::CopyRows(std::vector<uint32_t> rows) {
  if (!std::ranges::is_sorted(rows)) std::ranges::sort(rows);
  rows.erase(std::ranges::unique(rows).begin(), rows.end());
  for (auto row = rows.begin(); row != rows.end();) {
    const uint32_t block_index = *row / RowBlock::kMaxRowCount;
    const auto end = std::lower_bound(row, rows.end(), (block_index + 1) * RowBlock::kMaxRowCount);
    if ((end - row) * kWholeBlockDivisor >= blocks_[block_index]->row_count()) {
      pointers_[block_index] = loaded_blocks_.emplace_back(RowBlock::Load(blocks_[block_index])).get();
      copied_byte_size_ += blocks_[block_index]->GetByteSize();
      row = end;
      continue;
    }
    if (copies_.empty() || copies_.back()->row_count() + (end - row) > RowBlock::kMaxRowCount)
      pointers_.push_back(copies_.emplace_back(std::make_unique<RowBlock>(types_)).get());
    RowBlock& copy = *copies_.back();
    std::vector<uint32_t> offsets;
    for (; row != end; ++row) {
      copy_positions_[*row] = (copies_.size() - 1) * RowBlock::kMaxRowCount + copy.row_count() + offsets.size();
      offsets.push_back(*row % RowBlock::kMaxRowCount);
    }
    copied_byte_size_ -= copy.GetByteSize();
    copy.AppendPagedRows(blocks_[block_index], offsets);
    copied_byte_size_ += copy.GetByteSize();
  }
}

void BlockReader::DiscardCopies() {
  copies_.clear();
  pointers_.resize(blocks_.size());
  if (!std::exchange(loaded_blocks_, {}).empty())
    std::ranges::transform(blocks_, pointers_.begin(), [](const auto& block) { return block.get(); });
  copy_positions_.clear();
  copied_byte_size_ = 0;
}

}  // namespace lockstep
