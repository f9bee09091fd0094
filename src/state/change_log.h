#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <vector>

#include "state/row_list.h"
#include "state/state_block.h"

namespace lockstep {

// Writes incremental snapshots of a table with dense slots. A snapshot is the blocks of the previous one followed by
// the slots that have changed since, so a restored row must replace an earlier row with its key. The table is written
// in full whenever the log would exceed twice its size. Not thread-safe.
class ChangeLog {
 public:
  using BlockFactory = std::function<StateBlock(std::span<const uint32_t> slots)>;

  // Slots that were added since the last snapshot count as changed without this call.
  void MarkChanged(std::span<const uint32_t> slots) {
    if (block_ids_.empty()) return;
    has_changes_ = true;
    uint64_t* words = changed_bits_.data();
    const uint32_t first_new_slot = written_slot_count_;
    for (const uint32_t slot : slots) {
      const uint32_t bit = std::min(slot, first_new_slot);
      words[bit / 64] |= uint64_t{1} << bit % 64;
    }
  }

  // Writes the slots below `slot_count`. New blocks take their ids from `next_block_id`.
  void Write(size_t slot_count, const BlockFactory& create_block, uint64_t& next_block_id, StateWriter& writer);

  // Makes the next snapshot a full one. Required when slots are renumbered or block headers change.
  void Clear() { *this = {}; }

  size_t GetByteSize() const { return changed_bits_.size() * sizeof(uint64_t); }

 private:
  std::vector<uint32_t> ListChangedSlots(size_t slot_count) const;
  size_t CountChangedSlots(size_t slot_count) const;

  std::vector<uint64_t> block_ids_;
  std::vector<uint64_t> changed_bits_;  // Bit `written_slot_count_` stands for all new slots.
  size_t written_slot_count_ = 0;
  size_t written_row_count_ = 0;
  bool has_changes_ = false;
};

// Writes incremental snapshots of a table that no longer changes and is consumed from its first slot. Only the block
// that has the first remaining slot is written again. Not thread-safe.
class SuffixLog {
 public:
  using BlockFactory = std::function<StateBlock(RowList slots)>;

  // With `is_deferrable`, copies of `create_block` meet the requirements of StateWriter::AddDeferred.
  void Write(size_t begin_slot, size_t end_slot, const BlockFactory& create_block, bool is_deferrable,
             uint64_t& next_block_id, StateWriter& writer);

 private:
  std::map<size_t, uint64_t> block_ids_;  // By first slot.
};

// Writes the slots from `begin_slot` up to `end_slot` as new blocks.
void WriteSlotRange(size_t begin_slot, size_t end_slot, const ChangeLog::BlockFactory& create_block,
                    uint64_t& next_block_id, StateWriter& writer);

}  // namespace lockstep
