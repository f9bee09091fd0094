#include "state/slot_array.h"

#include <algorithm>
#include <bit>

#include "common/error.h"

namespace lockstep {

std::shared_ptr<char[]> SlotArray::CreatePage(size_t slot_count) const {
  const size_t byte_size = slot_count * initial_record_.size();
  auto page = std::make_unique_for_overwrite<char[]>(byte_size);
  std::ranges::copy(initial_record_, page.get());
  // `slot_count` is a power of two.
  for (size_t filled_size = initial_record_.size(); filled_size < byte_size; filled_size *= 2) {
    std::copy_n(page.get(), filled_size, page.get() + filled_size);
  }
  return page;
}

void SlotArray::AddCapacity(size_t size) {
  if (capacity_ < kPageSlotCount) {
    capacity_ = std::min(std::bit_ceil(size), kPageSlotCount);
    std::shared_ptr<char[]> page = CreatePage(capacity_);
    pages_.resize(1);
    std::copy_n(pages_[0].get(), size_ * initial_record_.size(), page.get());
    pages_[0] = std::move(page);
    ++relocation_count_;
  }
  for (; capacity_ < size; capacity_ += kPageSlotCount) pages_.push_back(CreatePage(kPageSlotCount));
}

void SlotArray::Compact(std::span<const uint32_t> kept_slots) {
  for (size_t slot = 0; slot < kept_slots.size(); ++slot) {
    LOCKSTEP_CHECK(kept_slots[slot] >= slot && kept_slots[slot] < size_, "slot {} of {} cannot become slot {}",
                   kept_slots[slot], size_, slot);
    if (kept_slots[slot] != slot) std::copy_n(GetRecord(kept_slots[slot]), initial_record_.size(), GetRecord(slot));
  }
  size_ = kept_slots.size();
  pages_.resize((size_ + kPageSlotCount - 1) / kPageSlotCount);
  capacity_ = std::min(capacity_, pages_.size() * kPageSlotCount);
  for (size_t slot = size_; slot < capacity_; ++slot) std::ranges::copy(initial_record_, GetRecord(slot));
}

}  // namespace lockstep
