#pragma once

#include "native/row_store.h"
#include "state/key_table.h"

namespace lockstep {

// Writes as new blocks one row for each of `slots`: its key, and then that row of `columns`.
inline void WriteKeyedBlocks(const std::string& header, const KeyTable& keys, std::span<const uint32_t> slots,
                             std::span<const ColumnPtr> columns, BlockIdSequence& block_ids, StateWriter& writer) {
  constexpr size_t kBlockRowCount = 16384;
  for (size_t begin = 0; begin < slots.size(); begin += kBlockRowCount) {
    const std::vector<uint32_t> rows = MakeRowRange(begin, std::min(begin + kBlockRowCount, slots.size()));
    Batch block{rows.size(), keys.ExportKeys(slots.subspan(begin, rows.size()))};
    for (const ColumnPtr& column : columns) block.columns.push_back(TakeRows(*column, rows));
    writer.Add(block_ids.GenerateId(), {header, std::move(block)});
  }
}

}  // namespace lockstep
