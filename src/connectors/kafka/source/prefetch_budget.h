#pragma once

#include <algorithm>
#include <cstddef>

namespace lockstep {

// Divides a session's prefetch memory among its readers. Up to half is shared equally. The other half is granted to
// readers that run empty while their partition has a backlog, because a few partitions usually carry most of the data.
// Each reader keeps its own `extra_quota_bytes` variable. Not thread-safe.
class PrefetchBudget {
 public:
  explicit PrefetchBudget(size_t total_size) : half_size_(total_size / 2) {}

  void AddReader() { ++reader_count_; }
  void RemoveReader(size_t extra_quota_bytes) {
    --reader_count_;
    granted_size_ -= extra_quota_bytes;
  }

  // Requires at least one reader.
  size_t GetReaderBudget(size_t extra_quota_bytes) const {
    return std::clamp(std::min(half_size_ / reader_count_, kMaxEqualShare) + extra_quota_bytes, kMinReaderBudget,
                      kMaxReaderBudget);
  }

  // A fetch has at least one batch, whatever the budget. What exceeds this size waits in the spill file.
  size_t GetMaxResidentBytes(size_t extra_quota_bytes) const {
    return std::max(4 * half_size_, kMinResidentSize) / reader_count_ + 2 * extra_quota_bytes;
  }

  // The responses of all brokers can be in memory at once, before any of their batches spill.
  size_t GetMaxResponseBytes(size_t broker_count) const {
    return std::max(4 * half_size_, kMinResidentSize) / broker_count;
  }

  // Doubles the reader's budget, as far as there is memory to grant.
  void Grow(size_t& extra_quota_bytes) {
    const size_t budget = GetReaderBudget(extra_quota_bytes);
    const size_t increase = std::min({budget, kMaxReaderBudget - budget, half_size_ - granted_size_});
    extra_quota_bytes += increase;
    granted_size_ += increase;
  }

  // Takes back half of the extra quota if the reader needs far less than its budget.
  void Shrink(size_t& extra_quota_bytes, size_t used_size) {
    if (used_size >= GetReaderBudget(extra_quota_bytes) / 16) return;
    granted_size_ -= extra_quota_bytes - extra_quota_bytes / 2;
    extra_quota_bytes /= 2;
  }

 private:
  static constexpr size_t kMinResidentSize = 8 << 20;
  static constexpr size_t kMinReaderBudget = 64 << 10;
  static constexpr size_t kMaxEqualShare = 512 << 10;  // A backlog fills any budget, and new pages are expensive.
  static constexpr size_t kMaxReaderBudget = 16 << 20;

  const size_t half_size_;
  size_t reader_count_ = 0;
  size_t granted_size_ = 0;
};

}  // namespace lockstep
