#include "state/pinned_slots.h"

#include <absl/cleanup/cleanup.h>

#include <bit>

namespace lockstep {
namespace {

// A batch with fewer rows would take most of its time and memory for its columns' allocations.
constexpr size_t kMinExportRowCount = 64;

}  // namespace

PinnedSlots::PinnedSlots(std::vector<uint64_t> slot_bits, BlockFactory create_block, size_t piece_size)
    : create_block_(std::move(create_block)), piece_size_(piece_size), slot_bits_(std::move(slot_bits)) {}

void PinnedSlots::ClaimNextSlots(size_t total_count, std::vector<uint32_t>& slots) {
  size_t count = slots.size();
  if (count >= total_count) return;
  slots.resize(total_count);
  while (count < total_count && next_word_ < slot_bits_.size()) {
    uint64_t word = slot_bits_[next_word_];
    for (; word != 0 && count < total_count; word &= word - 1)
      slots[count++] = next_word_ * 64 + std::countr_zero(word);
    slot_bits_[next_word_] = word;
    next_word_ += word == 0;
  }
  slots.resize(count);
}

void PinnedSlots::AddExportedRows(StateBlock block) {
  header_ = std::move(block.header);
  exported_rows_.push_back(std::move(block.rows));
}

// Pieces ascend, so any other end means that the current one has finished.
void PinnedSlots::WaitForPiece(std::unique_lock<std::mutex>& lock) {
  piece_finished_.wait(lock, [this, end = piece_end_] { return end == 0 || piece_end_ != end; });
}

void PinnedSlots::Unpin(std::span<const uint32_t> slots) {
  if (is_complete_) return;
  std::unique_lock lock(mutex_);
  std::vector<uint32_t> claimed_slots;
  bool overlaps_piece = false;
  for (const uint32_t slot : slots) {
    overlaps_piece |= slot >= piece_begin_ && slot < piece_end_;
    const uint64_t bit = uint64_t{1} << slot % 64;
    if (slot / 64 >= slot_bits_.size() || (slot_bits_[slot / 64] & bit) == 0) continue;
    slot_bits_[slot / 64] ^= bit;
    claimed_slots.push_back(slot);
  }
  if (!claimed_slots.empty()) {
    ClaimNextSlots(kMinExportRowCount, claimed_slots);
    AddExportedRows(create_block_(claimed_slots));
  }
  if (overlaps_piece) WaitForPiece(lock);
}

void PinnedSlots::UnpinAll() {
  if (is_complete_) return;
  for (std::vector<uint32_t> slots;; slots.clear()) {
    std::unique_lock lock(mutex_);
    ClaimNextSlots(piece_size_, slots);
    if (slots.empty()) return WaitForPiece(lock);
    AddExportedRows(create_block_(slots));
  }
}

StateBlock PinnedSlots::TakeBlock(size_t row_count) {
  const std::lock_guard reader_lock(reader_mutex_);
  std::unique_lock lock(mutex_);
  std::vector<Batch> batches;
  std::vector<uint32_t> slots;
  const auto export_piece = [&] {
    piece_begin_ = slots.front();
    piece_end_ = slots.back() + 1;
    lock.unlock();
    const absl::Cleanup finish_piece = [&] {
      lock.lock();
      piece_end_ = 0;
      piece_finished_.notify_all();
    };
    return create_block_(slots);
  };
  for (size_t taken_count = 0; taken_count < row_count; taken_count += batches.back().row_count) {
    if (exported_rows_.empty()) {
      slots.clear();
      ClaimNextSlots(piece_size_, slots);
      if (slots.empty()) break;
      AddExportedRows(export_piece());
    }
    batches.push_back(std::move(exported_rows_.front()));
    exported_rows_.pop_front();
  }
  std::string header = header_;
  lock.unlock();
  return {std::move(header), ConcatenateBatches(batches)};
}

void PinnedSlots::Complete() {
  BlockFactory create_block;  // It may free a whole table, which happens after the lock is released.
  const std::lock_guard lock(mutex_);
  create_block.swap(create_block_);
  slot_bits_ = std::vector<uint64_t>();
  exported_rows_.clear();
  is_complete_ = true;
}

}  // namespace lockstep
