#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <functional>
#include <queue>
#include <vector>

#include "native/row_store.h"

namespace lockstep {

// Timers for dense ids, each of which has at most one. Timers of one time form a linked list, so the heap has one entry
// per distinct millisecond instead of one per id. Not thread-safe.
class TimerQueue {
 public:
  void AddTimer(int64_t time, uint32_t id) {
    const auto [entry, is_new] = last_ids_.try_emplace(time, kNoRow);
    if (is_new) times_.push(time);
    if (id >= previous_ids_.size()) previous_ids_.resize(size_t{id} * 3 / 2 + 1);
    previous_ids_[id] = std::exchange(entry->second, id);
  }

  bool HasDueTimer(int64_t watermark) const { return !times_.empty() && times_.top() <= watermark; }

  // The queue must not be empty.
  int64_t GetNextTime() const { return times_.top(); }

  // Removes up to `max_count` timers of the next time, in no particular order, and appends their ids.
  void PopTimers(size_t max_count, std::vector<uint32_t>& ids) {
    const auto entry = last_ids_.find(times_.top());
    uint32_t& id = entry->second;
    for (; id != kNoRow && max_count > 0; id = previous_ids_[id], --max_count) ids.push_back(id);
    if (id != kNoRow) return;
    last_ids_.erase(entry);
    times_.pop();
  }

  // Calls `visit(time, id)` for every timer, in no particular order.
  template <typename Visit>
  void VisitTimers(Visit visit) const {
    for (const auto& [time, last_id] : last_ids_) {
      for (uint32_t id = last_id; id != kNoRow; id = previous_ids_[id]) visit(time, id);
    }
  }

  size_t GetByteSize() const {
    return previous_ids_.capacity() * sizeof(uint32_t) + (last_ids_.capacity() * 2 + times_.size()) * sizeof(int64_t);
  }

 private:
  absl::flat_hash_map<int64_t, uint32_t> last_ids_;  // By time.
  std::priority_queue<int64_t, std::vector<int64_t>, std::greater<>> times_;
  std::vector<uint32_t> previous_ids_;
};

}  // namespace lockstep
