#include "native/join/block_rows.h"

#include <algorithm>

namespace lockstep {
namespace {

// Positions have 30 bits.
constexpr size_t kMaxBlockCount = (1 << 30) / RowBlock::kMaxRowCount;

// A block of long strings is full after a part of this many rows at the latest.
constexpr size_t kMaxAppendedRowCount = 1024;

}  // namespace

void BlockRows::Append(std::span<const ColumnPtr> columns, std::span<const uint32_t> rows) {
  while (!rows.empty()) {
    if (blocks_.empty() || blocks_.back().rows->IsFull()) {
      if (blocks_.size() == kMaxBlockCount)
        throw JobError("one shard of a window join cannot hold more than {} rows of a window",
                       metrics_.open_group_count);
      blocks_.push_back({std::make_shared<RowBlock>(types_)});
    } else {
      metrics_ -= blocks_.back().rows->GetMetrics();
    }
    Block& block = blocks_.back();
    const size_t count =
        std::min({rows.size(), kMaxAppendedRowCount, size_t{RowBlock::kMaxRowCount - block.rows->row_count()}});
    block.rows->Append(columns, RowList(rows.first(count)), /*shares_strings=*/false);
    block.block_id.reset();
    metrics_ += block.rows->GetMetrics();
    rows = rows.subspan(count);
  }
}

void BlockRows::MoveToPages(PageAllocator& pages, size_t min_byte_size) {
  for (; paged_block_count_ < blocks_.size(); ++paged_block_count_) {
    std::shared_ptr<RowBlock>& rows = blocks_[paged_block_count_].rows;
    if (!rows->IsFull() && rows->GetByteSize() < min_byte_size) return;
    metrics_ -= rows->GetMetrics();
    rows = rows->CopyToPage(pages);
    metrics_ += rows->GetMetrics();
  }
}

Batch BlockRows::TakeFirstBlock() {
  const std::shared_ptr<RowBlock> rows = blocks_.front().rows;
  metrics_ -= rows->GetMetrics();
  paged_block_count_ -= rows->IsPaged();
  blocks_.erase(blocks_.begin());
  return RowBlock::Load(rows)->GetRows();
}

void BlockRows::Snapshot(const std::string& header, BlockIdSequence& block_ids, StateWriter& writer) {
  for (Block& block : blocks_) {
    if (block.block_id && writer.Reuse(*block.block_id)) continue;
    block.block_id = block_ids.GenerateId();
    const auto create_block = [header, rows = block.rows] {
      const Batch batch = RowBlock::Load(rows)->GetRows();
      return StateBlock{header, rows->IsFull() ? batch : TakeRows(batch, MakeRowRange(0, batch.row_count))};
    };
    AddBlockToSnapshot(*block.rows, *block.block_id, create_block, writer);
  }
}

}  // namespace lockstep
