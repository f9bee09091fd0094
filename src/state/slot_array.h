#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "state/row_list.h"

namespace lockstep {

// Records of one size, indexed by slot. They are stored in pages, so growth copies at most one page and wastes at most
// one. Records are moved with memcpy and never destructed. A copy of the array shares its pages. Not thread-safe.
class SlotArray {
 public:
  static constexpr size_t kPageSlotCount = 512;  // The records of a page are adjacent.

  // A new record is a copy of `initial_record`.
  explicit SlotArray(std::string initial_record = "") : initial_record_(std::move(initial_record)) {}

  // The address is valid until Compact or a change of relocation_count(), and is never nullptr.
  char* GetRecord(uint32_t slot) const {
    return pages_[slot / kPageSlotCount].get() + slot % kPageSlotCount * initial_record_.size();
  }

  // Calls `function(i, record)` for each slots[i].
  template <typename Function>
  [[gnu::always_inline]] void VisitRecords(RowList slots, Function function) const {
    slots.ForEach([function, pages = pages_.data(), size = record_size()](size_t index, size_t slot) {
      function(index, pages[slot / kPageSlotCount].get() + slot % kPageSlotCount * size);
    });
  }

  // Adds records until there are `size`.
  void Grow(size_t size) {
    if (size > capacity_) AddCapacity(size);
    size_ = size;
  }

  // Keeps only the distinct `kept_slots`, of which kept_slots[i] is at least i and becomes slot i.
  void Compact(std::span<const uint32_t> kept_slots);

  size_t size() const { return size_; }
  size_t record_size() const { return initial_record_.size(); }
  size_t relocation_count() const { return relocation_count_; }
  size_t GetByteSize() const { return capacity_ * initial_record_.size(); }

 private:
  void AddCapacity(size_t size);
  std::shared_ptr<char[]> CreatePage(size_t slot_count) const;

  std::string initial_record_;
  std::vector<std::shared_ptr<char[]>> pages_;  // Records from `size_` to `capacity_` are initial.
  size_t size_ = 0;
  size_t capacity_ = 0;
  size_t relocation_count_ = 0;
};

}  // namespace lockstep
