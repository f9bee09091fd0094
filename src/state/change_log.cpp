#include "state/change_log.h"

#include <bit>
#include <cmath>
#include <numeric>

namespace lockstep {
namespace {

// A block is copied several times on its way to the store or the spill file, and its keys may be wide.
constexpr size_t kBlockRowCount = 16384;
// A block keeps only some of its rows when its key groups are divided among nodes.
constexpr size_t kMinRestoredBlockRowCount = kBlockRowCount / 32;
// Takes about 30 microseconds to export.
constexpr size_t kPieceSlotCount = 1024;

// Bounds the small blocks that a slowly changing table accumulates. Each checkpoint lists them all, so by this count
// their entries have taken about a tenth of the bytes of a full snapshot.
size_t GetMaxExtraBlockCount(size_t slot_count) { return 32 + static_cast<size_t>(std::sqrt(slot_count) / 3); }

// With more changed slots, a snapshot is a full one.
size_t GetMaxChangedCount(size_t slot_count) { return slot_count / 4 * 3; }

void SetBits(size_t begin, size_t end, std::vector<uint64_t>& words) {
  words.resize(end / 64 + 1);
  for (size_t index = begin / 64; index < words.size(); ++index) {
    words[index] |= MakeLowMask(end - index * 64) & ~MakeLowMask(begin - std::min(begin, index * 64));
  }
}

}  // namespace

void WriteSlotRange(size_t begin_slot, size_t end_slot, const ChangeLog::BlockFactory& create_block,
                    uint64_t& next_block_id, StateWriter& writer) {
  std::vector<uint32_t> slots;
  for (size_t slot = begin_slot; slot < end_slot; slot += kBlockRowCount) {
    slots.resize(std::min(kBlockRowCount, end_slot - slot));
    std::iota(slots.begin(), slots.end(), slot);
    writer.Add(next_block_id++, create_block(slots));
  }
}

void SuffixLog::Write(size_t begin_slot, size_t end_slot, const BlockFactory& create_block, bool is_deferrable,
                      uint64_t& next_block_id, StateWriter& writer) {
  block_ids_.erase(block_ids_.begin(), block_ids_.lower_bound(begin_slot));
  for (size_t slot = begin_slot; slot < end_slot;) {
    const size_t block_end_slot = std::min(end_slot, (slot / kBlockRowCount + 1) * kBlockRowCount);
    const auto [entry, is_new] = block_ids_.try_emplace(slot);
    if (is_new || !writer.Reuse(entry->second)) {
      entry->second = next_block_id++;
      const auto create_range = std::bind_front(create_block, RowList(slot, block_end_slot - slot));
      is_deferrable ? writer.AddDeferred(entry->second, create_range) : writer.Add(entry->second, create_range());
    }
    slot = block_end_slot;
  }
}

void ChangeLog::CheckChangedShare() {
  unchecked_mark_count_ = 0;
  is_mostly_changed_ = CountChangedSlots(written_slot_count_) > GetMaxChangedCount(written_slot_count_) + 1;
  if (is_mostly_changed_) SetBits(0, written_slot_count_, changed_bits_);
}

size_t ChangeLog::CountChangedSlots(size_t slot_count) const {
  size_t count = slot_count - written_slot_count_;
  if (!has_changes_) return count;
  for (const uint64_t word : changed_bits_) count += std::popcount(word);
  return count;
}

void ChangeLog::RestoreBlock(const StateBlock& block, const std::function<size_t()>& load_rows) {
  LOCKSTEP_CHECK(block_ids_.empty() && !has_changes_, "a table with {} written blocks is restored", block_ids_.size());
  written_slot_count_ = 0;  // Disables MarkChanged.
  written_slot_count_ = load_rows();
  written_row_count_ += block.rows.row_count;
  changed_bits_.resize(written_slot_count_ / 64 + 1);
  restored_ids_.push_back(block.restored_id);
}

void ChangeLog::Write(size_t slot_count, const std::function<BlockFactory()>& share_table, uint64_t& next_block_id,
                      StateWriter& writer) {
  if (has_changes_) changed_bits_.back() &= (uint64_t{1} << written_slot_count_ % 64) - 1;
  size_t changed_count = CountChangedSlots(slot_count);
  const bool is_log_short =
      written_row_count_ + changed_count <= 2 * slot_count &&
      block_ids_.size() <= GetMaxExtraBlockCount(slot_count) + 2 * slot_count / kBlockRowCount &&
      restored_ids_.size() <= 2 * GetMaxExtraBlockCount(slot_count) + slot_count / kMinRestoredBlockRowCount;
  const bool is_log_useful = changed_count == 0 || (is_log_short && changed_count <= GetMaxChangedCount(slot_count));
  // If only some blocks can be reused, they stay in this snapshot, and the full table replaces their rows.
  if (is_log_useful && std::ranges::all_of(restored_ids_, std::bind_front(&StateWriter::ReuseRestored, &writer)) &&
      std::ranges::all_of(block_ids_, [&](uint64_t block_id) { return writer.Reuse(block_id); })) {
    if (changed_count == 0) return;
  } else {
    restored_ids_.clear();
    block_ids_.clear();
    changed_count = slot_count;
    written_slot_count_ = written_row_count_ = 0;
  }
  UnpinAll();
  SetBits(written_slot_count_, slot_count, changed_bits_);
  pinned_ = std::make_shared<PinnedSlots>(std::move(changed_bits_), share_table(), kPieceSlotCount);
  // The snapshot is complete once each of its blocks has been stored or abandoned.
  const std::shared_ptr<PinnedSlots> reader(pinned_.get(), [owner = pinned_](PinnedSlots*) { owner->Complete(); });
  const auto take_block = [reader] { return reader->TakeBlock(kBlockRowCount); };
  for (size_t count = 0; count < changed_count; count += kBlockRowCount) {
    writer.AddDeferred(block_ids_.emplace_back(next_block_id++), take_block);
  }
  written_row_count_ += changed_count;
  written_slot_count_ = slot_count;
  changed_bits_.assign(slot_count / 64 + 1, 0);
  has_changes_ = is_mostly_changed_ = false;
}

}  // namespace lockstep
