#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <deque>
#include <functional>
#include <mutex>
#include <span>
#include <vector>

#include "state/state_block.h"

namespace lockstep {

// The slots of a table that a snapshot has yet to export: copy-on-write for single records. Another thread exports them
// from the live table, and the table's owner exports only those that it is about to change first. Thread-safe.
class PinnedSlots {
 public:
  // Returns one row for each slot, with a header that is always the same.
  using BlockFactory = std::function<StateBlock(std::span<const uint32_t> slots)>;

  // `slot_bits` has a 1 for each pinned slot. Two threads may call `create_block` at once, for different slots.
  // TakeBlock exports `piece_size` slots at a time, which bounds how long Unpin waits for it.
  PinnedSlots(std::vector<uint64_t> slot_bits, BlockFactory create_block, size_t piece_size);

  // After these return, the records of `slots`, or of all slots, are no longer read.
  void Unpin(std::span<const uint32_t> slots);
  void UnpinAll();

  // Returns at least `row_count` rows that no earlier call returned, or all that remain, in any order.
  StateBlock TakeBlock(size_t row_count);

  // Unpins all slots without exporting them, and releases the table. It must follow the last TakeBlock.
  void Complete();
  bool is_complete() const { return is_complete_; }

 private:
  // These require `mutex_`.
  void ClaimNextSlots(size_t total_count, std::vector<uint32_t>& slots);
  void AddExportedRows(StateBlock block);
  void WaitForPiece(std::unique_lock<std::mutex>& lock);

  BlockFactory create_block_;              // Until Complete.
  std::atomic<bool> is_complete_ = false;  // Reading true orders the owner's writes after the snapshot's reads.
  const size_t piece_size_;
  std::mutex reader_mutex_;  // Serializes TakeBlock, and precedes `mutex_`.

  std::mutex mutex_;  // Guards the following members.
  std::condition_variable piece_finished_;
  std::vector<uint64_t> slot_bits_;
  size_t next_word_ = 0;  // The words before it are 0.
  // TakeBlock is exporting slots of this range without the lock.
  uint32_t piece_begin_ = 0;
  uint32_t piece_end_ = 0;
  std::string header_;
  std::deque<Batch> exported_rows_;
};

}  // namespace lockstep
