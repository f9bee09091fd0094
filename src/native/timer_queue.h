#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <functional>
#include <limits>
#include <queue>
#include <span>
#include <vector>

namespace lockstep {

// Timers that carry a 32-bit id. Not thread-safe.
//
// A timer is appended to the bucket of its 64 milliseconds, so seconds of disorder touch only dozens of cache lines.
// When a bucket begins to fire, its timers move to one list for each millisecond.
class TimerQueue {
 public:
  void AddTimer(int64_t time, uint32_t id) {
    const int64_t bucket_index = time >> kOffsetBits;
    const auto offset = static_cast<uint32_t>(time & (kOffsetCount - 1));
    next_time_ = std::min(next_time_, time);
    if (open_offsets_ != 0 && bucket_index == open_bucket_index_) return AddToOpenBucket({offset, id});
    Bucket& bucket = buckets_[bucket_index];
    if (bucket.timers.empty()) bucket_indexes_.push(bucket_index);
    bucket.timers.push_back({offset, id});
    bucket.offsets |= uint64_t{1} << offset;
    ++bucket_timer_count_;
  }

  bool HasDueTimer(int64_t watermark) const {
    return next_time_ <= watermark && (open_offsets_ != 0 || !buckets_.empty());
  }

  // The queue must not be empty.
  int64_t GetNextTime() const { return next_time_; }

  // Removes up to `max_count` timers of the next time, in no particular order, and appends their ids.
  void PopTimers(size_t max_count, std::vector<uint32_t>& ids);

  // For prefetching: returns some or none of the ids of the timers at `time`, which is shortly after the last popped.
  std::span<const uint32_t> PeekTimers(int64_t time) const { return open_ids_[time & (kOffsetCount - 1)]; }

  // Calls `visit(time, id)` for every timer, in no particular order.
  void VisitTimers(const std::function<void(int64_t time, uint32_t id)>& visit) const;

  // Replaces each timer's id with new_ids[id], except for the id kNoRow.
  void RenumberIds(std::span<const uint32_t> new_ids);

  size_t GetByteSize() const;

 private:
  static constexpr int kOffsetBits = 6;
  static constexpr int64_t kOffsetCount = 1 << kOffsetBits;

  struct Timer {
    uint32_t offset = 0;
    uint32_t id = 0;
  };

  struct Bucket {
    std::vector<Timer> timers;
    uint64_t offsets = 0;  // One bit for each offset that has a timer.
  };

  void AddToOpenBucket(Timer timer) {
    open_ids_[timer.offset].push_back(timer.id);
    open_offsets_ |= uint64_t{1} << timer.offset;
  }

  void OpenNextBucket();
  void UpdateNextTime();

  int64_t next_time_ = std::numeric_limits<int64_t>::max();
  absl::flat_hash_map<int64_t, Bucket> buckets_;  // By index, without the open one.
  std::priority_queue<int64_t, std::vector<int64_t>, std::greater<>> bucket_indexes_;
  size_t bucket_timer_count_ = 0;

  int64_t open_bucket_index_ = 0;
  uint64_t open_offsets_ = 0;  // 0 if no bucket is open.
  std::array<std::vector<uint32_t>, kOffsetCount> open_ids_;
};

}  // namespace lockstep
