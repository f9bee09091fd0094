#pragma once

#include <algorithm>
#include <span>
#include <utility>
#include <vector>

#include "native/row_store.h"
#include "native/timer_queue.h"

namespace lockstep {

// Timers of keys, with dense ids. Not thread-safe.
class KeyTimers {
 public:
  struct Timer {
    int64_t time = 0;
    uint32_t slot = kNoRow;  // kNoRow unless it is waiting.
  };

  // The timers that have not fired, by ascending id.
  struct Listing {
    std::vector<uint32_t> ids;
    std::vector<uint32_t> slots;
    std::vector<ColumnPtr> columns;  // The fire time and the time.
  };

  // `id` has had no timer since the last compaction.
  void AddTimer(uint32_t id, int64_t fire_time, Timer timer) {
    queue_.AddTimer(fire_time, id);
    while (id >= timers_.size()) timers_.emplace_back();
    timers_[id] = timer;
    ++waiting_count_;
  }

  // Exceeds every id in use.
  uint32_t GetNextId() const { return static_cast<uint32_t>(timers_.size()); }

  const TimerQueue& queue() const { return queue_; }

  // Appends the timers with the next fire time to `timers`, by (time, id), and their ids to `ids`.
  void PopTimers(std::vector<uint32_t>& ids, std::vector<Timer>& timers) {
    const size_t begin = ids.size();
    const int64_t fire_time = queue_.GetNextTime();
    queue_.PopTimers(SIZE_MAX, ids);
    for (const uint32_t id : queue_.PeekTimers(fire_time + (fire_time < INT64_MAX))) __builtin_prefetch(&timers_[id]);
    const std::span new_ids = std::span(ids).subspan(begin);
    const auto get_rank = [&](uint32_t id) { return std::pair(timers_[id].time, id); };
    if (!std::ranges::is_sorted(new_ids, {}, get_rank)) std::ranges::sort(new_ids, {}, get_rank);
    for (const uint32_t id : new_ids) timers.push_back(std::exchange(timers_[id], {}));
    waiting_count_ -= new_ids.size();
  }

  Listing ListTimers() const {
    std::vector<int64_t> fire_times(timers_.size());
    queue_.VisitTimers([&](int64_t fire_time, uint32_t id) { fire_times[id] = fire_time; });
    Listing listing{ListWaitingIds()};
    std::vector<int64_t> times;
    for (const uint32_t id : listing.ids) {
      listing.slots.push_back(timers_[id].slot);
      times.push_back(timers_[id].time);
    }
    KeepElements(listing.ids, fire_times);
    listing.columns = {MakeBigIntColumn(fire_times), MakeBigIntColumn(times)};
    return listing;
  }

  // Adds the timers of a Listing with consecutive ids. Its columns are the first of `columns`. Returns the others.
  std::span<const ColumnPtr> ImportTimers(uint32_t first_id, std::span<const uint32_t> slots,
                                          std::span<const ColumnPtr> columns) {
    for (size_t row = 0; row < slots.size(); ++row)
      AddTimer(first_id + row, columns[0]->data<int64_t>()[row], {columns[1]->data<int64_t>()[row], slots[row]});
    return columns.subspan(2);
  }

  bool NeedsCompaction() const { return timers_.size() >= 2 * waiting_count_ + kMinObsoleteTimerCount; }

  // Returns the former ids of the timers that remain.
  std::vector<uint32_t> Compact() {
    std::vector<uint32_t> ids = ListWaitingIds();
    queue_.RenumberIds(InvertSelection(ids, timers_.size()));
    KeepElements(ids, timers_);
    return ids;
  }

  // Sets the flag of each slot that has a timer.
  void MarkSlots(std::span<uint8_t> flags) const {
    for (const uint32_t id : ListWaitingIds()) flags[timers_[id].slot] = 1;
  }

  void RenumberSlots(std::span<const uint32_t> new_slots) {
    for (Timer& timer : timers_) timer.slot = timer.slot == kNoRow ? kNoRow : new_slots[timer.slot];
  }

  size_t GetByteSize() const { return queue_.GetByteSize() + timers_.capacity() * sizeof(Timer); }

 private:
  static constexpr size_t kMinObsoleteTimerCount = 256;

  std::vector<uint32_t> ListWaitingIds() const {
    std::vector<uint32_t> ids(waiting_count_);
    for (uint32_t id = 0, count = 0; count < ids.size(); ++id) {
      ids[count] = id;
      count += timers_[id].slot != kNoRow ? 1 : 0;
    }
    return ids;
  }

  TimerQueue queue_;
  std::vector<Timer> timers_;  // By id.
  size_t waiting_count_ = 0;
};

}  // namespace lockstep
