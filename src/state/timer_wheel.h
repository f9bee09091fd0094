#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace lockstep {

// Timers in buckets by time, 5 bytes each. Timers cannot be cancelled: the owner checks each one when it is due, and
// pushes it again if its deadline has moved. Not thread-safe.
class TimerWheel {
 public:
  struct Timer {
    int64_t time = 0;
    uint32_t slot = 0;
  };

  void Push(Timer timer);

  // Removes and returns up to `max_count` timers with a time below `end_time`, in no particular order.
  std::vector<Timer> PopBefore(int64_t end_time, size_t max_count);

  std::optional<int64_t> GetNextTime() const;

  // Replaces each slot with new_slots[slot], and removes the timers for which that is `removed_slot`.
  void RenumberSlots(std::span<const uint32_t> new_slots, uint32_t removed_slot);

  size_t GetByteSize() const { return capacity_ * sizeof(Entry) + buckets_.size() * sizeof(Bucket); }

 private:
  static constexpr int64_t kBucketLength = 256;

  struct [[gnu::packed]] Entry {
    uint32_t slot;
    uint8_t time_offset;
  };

  struct Bucket {
    std::vector<Entry> entries;
    uint32_t min_time_offset = kBucketLength;
  };

  absl::btree_map<int64_t, Bucket> buckets_;  // By start time. None is empty.
  size_t capacity_ = 0;
};

}  // namespace lockstep
