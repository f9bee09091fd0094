#pragma once

#include <algorithm>
#include <cstddef>

namespace lockstep {

// Divides a session's prefetch memory among its readers. Half is shared equally. The other half is lent to readers
// that run empty while their partition has a backlog, because a few partitions usually carry most of the data.
// Each reader keeps its own `loan` variable. Not thread-safe.
class PrefetchBudget {
 public:
  explicit PrefetchBudget(size_t total_size) : half_size_(total_size / 2) {}

  void AddReader() { ++reader_count_; }
  void RemoveReader(size_t loan) {
    --reader_count_;
    lent_size_ -= loan;
  }

  // Requires at least one reader.
  size_t GetReaderBudget(size_t loan) const {
    return std::clamp(half_size_ / reader_count_ + loan, kMinReaderBudget, kMaxReaderBudget);
  }

  // Doubles the reader's budget, as far as there is memory to lend.
  void Grow(size_t& loan) {
    const size_t budget = GetReaderBudget(loan);
    const size_t increase = std::min({budget, kMaxReaderBudget - budget, half_size_ - lent_size_});
    loan += increase;
    lent_size_ += increase;
  }

  // Takes back half of the loan if the reader needs far less than its budget.
  void Shrink(size_t& loan, size_t used_size) {
    if (used_size >= GetReaderBudget(loan) / 16) return;
    lent_size_ -= loan - loan / 2;
    loan /= 2;
  }

 private:
  static constexpr size_t kMinReaderBudget = 64 << 10;
  static constexpr size_t kMaxReaderBudget = 16 << 20;

  const size_t half_size_;
  size_t reader_count_ = 0;
  size_t lent_size_ = 0;
};

}  // namespace lockstep
