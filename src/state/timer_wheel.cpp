#include "state/timer_wheel.h"

#include <algorithm>
#include <utility>

namespace lockstep {

void TimerWheel::Push(Timer timer) {
  const auto time_offset = static_cast<uint32_t>(timer.time & (kBucketLength - 1));
  Bucket& bucket = buckets_[timer.time - time_offset];
  capacity_ -= bucket.entries.capacity();
  if (bucket.entries.size() == bucket.entries.capacity())
    bucket.entries.reserve(bucket.entries.size() + bucket.entries.size() / 4 + 8);
  bucket.entries.push_back({timer.slot, static_cast<uint8_t>(time_offset)});
  capacity_ += bucket.entries.capacity();
  bucket.min_time_offset = std::min(bucket.min_time_offset, time_offset);
}

std::vector<TimerWheel::Timer> TimerWheel::PopBefore(int64_t end_time, size_t max_count) {
  std::vector<Timer> timers;
  while (!buckets_.empty() && timers.size() < max_count && *GetNextTime() < end_time) {
    auto& [start_time, bucket] = *buckets_.begin();
    std::vector<Entry>& entries = bucket.entries;
    const auto is_pending = [&](const Entry& entry) { return start_time + entry.time_offset >= end_time; };
    // The due entries gather at the end, so that successive calls do not scan the others again.
    if (is_pending(entries.back()) && std::ranges::partition(entries, is_pending).empty()) {
      bucket.min_time_offset = std::ranges::min(entries, {}, &Entry::time_offset).time_offset;
    }
    for (; !entries.empty() && timers.size() < max_count && !is_pending(entries.back()); entries.pop_back()) {
      timers.push_back({start_time + entries.back().time_offset, entries.back().slot});
    }
    if (entries.empty()) {
      capacity_ -= entries.capacity();
      buckets_.erase(buckets_.begin());
    }
  }
  return timers;
}

std::optional<int64_t> TimerWheel::GetNextTime() const {
  if (buckets_.empty()) return std::nullopt;
  return buckets_.begin()->first + buckets_.begin()->second.min_time_offset;
}

void TimerWheel::RenumberSlots(std::span<const uint32_t> new_slots, uint32_t removed_slot) {
  for (auto bucket = buckets_.begin(); bucket != buckets_.end();) {
    std::vector<Entry>& entries = bucket->second.entries;
    for (Entry& entry : entries) entry.slot = new_slots[entry.slot];
    std::erase_if(entries, [&](const Entry& entry) { return entry.slot == removed_slot; });
    if (entries.empty()) capacity_ -= entries.capacity();
    bucket = entries.empty() ? buckets_.erase(bucket) : std::next(bucket);
  }
}

}  // namespace lockstep
