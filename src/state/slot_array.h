#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

namespace lockstep {

// Records of one size, indexed by slot. They are stored in pages, so growth copies at most one page and wastes at most
// one. Records are moved with memcpy and never destructed. Not thread-safe.
class SlotArray {
 public:
  // A new record is a copy of `initial_record`, which must outlive the array.
  explicit SlotArray(std::string_view initial_record) : initial_record_(initial_record) {}

  // The address is valid until Grow or Compact, and is never nullptr.
  char* GetRecord(uint32_t slot) const {
    return pages_[slot / kPageSlotCount].get() + slot % kPageSlotCount * initial_record_.size();
  }

  // Calls `function(i, record)` for each slots[i], and prefetches the records. Even a small array is out of cache,
  // because other operators run between two batches.
  template <typename Function>
  void VisitRecords(std::span<const uint32_t> slots, Function function) const {
    const std::unique_ptr<char[]>* pages = pages_.data();
    const size_t record_size = initial_record_.size();
    for (size_t index = 0; index < slots.size(); ++index) {
      char* record = pages[slots[index] / kPageSlotCount].get() + slots[index] % kPageSlotCount * record_size;
      function(index, record);
      __builtin_prefetch(record, 1);
      __builtin_prefetch(record + record_size - 1, 1);
#pragma clang loop unroll(disable)
      for (size_t offset = kCacheLineSize; offset < record_size; offset += kCacheLineSize) {
        __builtin_prefetch(record + offset, 1);
      }
    }
  }

  // Adds records until there are `size`.
  void Grow(size_t size) {
    if (size > capacity_) AddCapacity(size);
    size_ = size;
  }

  // Keeps only the ascending `kept_slots`, of which kept_slots[i] becomes slot i.
  void Compact(std::span<const uint32_t> kept_slots);

  size_t size() const { return size_; }
  size_t GetByteSize() const { return capacity_ * initial_record_.size(); }

 private:
  static constexpr size_t kPageSlotCount = 512;
  static constexpr size_t kCacheLineSize = 64;

  void AddCapacity(size_t size);
  std::unique_ptr<char[]> CreatePage(size_t slot_count) const;

  std::string_view initial_record_;
  std::vector<std::unique_ptr<char[]>> pages_;  // Records from `size_` to `capacity_` are initial.
  size_t size_ = 0;
  size_t capacity_ = 0;
};

}  // namespace lockstep
