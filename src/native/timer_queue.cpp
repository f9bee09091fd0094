#include "native/timer_queue.h"

#include <bit>
#include <utility>

#include "native/row_store.h"

namespace lockstep {

void TimerQueue::PopTimers(size_t max_count, std::vector<uint32_t>& ids) {
  if (open_offsets_ == 0 || open_bucket_index_ != next_time_ >> kOffsetBits) OpenNextBucket();
  std::vector<uint32_t>& next_ids = open_ids_[next_time_ & (kOffsetCount - 1)];
  const size_t remaining_count = next_ids.size() - std::min(max_count, next_ids.size());
  ids.insert(ids.end(), next_ids.begin() + static_cast<ptrdiff_t>(remaining_count), next_ids.end());
  next_ids.resize(remaining_count);
  if (remaining_count > 0) return;
  open_offsets_ &= open_offsets_ - 1;
  UpdateNextTime();
}

void TimerQueue::OpenNextBucket() {
  // A bucket that is still open is later than a timer that was added after it had begun to fire.
  open_offsets_ = 0;
  for (int64_t offset = 0; offset < kOffsetCount; ++offset) {
    for (const uint32_t id : open_ids_[offset]) AddTimer(open_bucket_index_ * kOffsetCount + offset, id);
    open_ids_[offset].clear();
  }
  open_bucket_index_ = bucket_indexes_.top();
  bucket_indexes_.pop();
  const auto bucket = buckets_.extract(open_bucket_index_);
  for (const Timer timer : bucket.mapped().timers) AddToOpenBucket(timer);
  bucket_timer_count_ -= bucket.mapped().timers.size();
}

void TimerQueue::UpdateNextTime() {
  next_time_ = std::numeric_limits<int64_t>::max();
  if (open_offsets_ != 0) next_time_ = open_bucket_index_ * kOffsetCount + std::countr_zero(open_offsets_);
  if (buckets_.empty()) return;
  const int64_t index = bucket_indexes_.top();
  next_time_ = std::min(next_time_, index * kOffsetCount + std::countr_zero(buckets_.at(index).offsets));
}

void TimerQueue::VisitTimers(const std::function<void(int64_t time, uint32_t id)>& visit) const {
  for (int64_t offset = 0; offset < kOffsetCount; ++offset) {
    for (const uint32_t id : open_ids_[offset]) visit(open_bucket_index_ * kOffsetCount + offset, id);
  }
  for (const auto& [index, bucket] : buckets_) {
    for (const Timer timer : bucket.timers) visit(index * kOffsetCount + timer.offset, timer.id);
  }
}

void TimerQueue::RenumberIds(std::span<const uint32_t> new_ids) {
  const auto renumber_id = [&](uint32_t& id) { id = id == kNoRow ? kNoRow : new_ids[id]; };
  for (std::vector<uint32_t>& ids : open_ids_) std::ranges::for_each(ids, renumber_id);
  for (auto& [index, bucket] : buckets_) std::ranges::for_each(bucket.timers, renumber_id, &Timer::id);
}

size_t TimerQueue::GetByteSize() const {
  // On average a vector is three quarters full.
  size_t byte_size =
      bucket_timer_count_ * sizeof(Timer) * 4 / 3 + buckets_.capacity() * (sizeof(Bucket) + sizeof(int64_t));
  for (const std::vector<uint32_t>& ids : open_ids_) byte_size += ids.capacity() * sizeof(uint32_t);
  return byte_size;
}

}  // namespace lockstep
