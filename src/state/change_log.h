#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "state/pinned_slots.h"
#include "state/row_list.h"
#include "state/state_block.h"

namespace lockstep {

// Writes incremental snapshots of a table with dense slots. A snapshot is the blocks of the previous one followed by
// the slots that have changed since, so a restored row must replace an earlier row with its key. The table is written
// in full whenever the log would exceed twice its size. Not thread-safe.
class ChangeLog {
 public:
  using BlockFactory = PinnedSlots::BlockFactory;

  // Must precede every write to the records of `slots` or to the memory that they own, because the last snapshot may
  // still be reading them. UnpinAll must precede moving records, and freeing the memory that they own.
  void Unpin(std::span<const uint32_t> slots) const {
    if (pinned_) pinned_->Unpin(slots);
  }
  void UnpinAll() const {
    if (pinned_) pinned_->UnpinAll();
  }

  bool HasPinnedSlots() const { return pinned_ && !pinned_->is_complete(); }

  // Includes Unpin. Slots that were added since the last snapshot count as changed without this call.
  void MarkChanged(std::span<const uint32_t> slots) {
    if (written_slot_count_ == 0) return;
    Unpin(slots);
    has_changes_ = true;
    if (is_mostly_changed_) return;
    uint64_t* words = changed_bits_.data();
    const uint32_t first_new_slot = written_slot_count_;
    for (const uint32_t slot : slots) {
      const uint32_t bit = std::min(slot, first_new_slot);
      words[bit / 64] |= uint64_t{1} << bit % 64;
    }
    unchecked_mark_count_ += slots.size();
    if (unchecked_mark_count_ > written_slot_count_) CheckChangedShare();
  }

  // Lets the next snapshot continue the restored log. `load_rows` puts the rows of `block` into the table, which has
  // only restored rows so far, and returns its slot count.
  void RestoreBlock(const StateBlock& block, const std::function<size_t()>& load_rows);

  // Writes the slots below `slot_count` as deferred blocks, which take their ids from `next_block_id`. The result of
  // `share_table` must stay callable while the table grows and after it is destroyed, as with KeyTable::ShareRecords.
  void Write(size_t slot_count, const std::function<BlockFactory()>& share_table, uint64_t& next_block_id,
             StateWriter& writer);

  // Includes UnpinAll, and makes the next snapshot a full one. Required before slots are renumbered or headers change.
  void Clear() {
    UnpinAll();
    *this = {};
  }

  size_t GetByteSize() const { return changed_bits_.size() * sizeof(uint64_t); }

 private:
  void CheckChangedShare();
  size_t CountChangedSlots(size_t slot_count) const;

  std::shared_ptr<PinnedSlots> pinned_;  // Of the last snapshot that had changes.
  std::vector<uint64_t> restored_ids_;   // Their blocks precede those of `block_ids_`.
  std::vector<uint64_t> block_ids_;
  std::vector<uint64_t> changed_bits_;  // Bit `written_slot_count_` stands for all new slots.
  size_t written_slot_count_ = 0;
  size_t written_row_count_ = 0;
  size_t unchecked_mark_count_ = 0;
  bool has_changes_ = false;
  bool is_mostly_changed_ = false;  // The next snapshot is a full one whatever else changes, so marking has stopped.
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
