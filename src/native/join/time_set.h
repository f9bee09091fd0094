#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <map>

#include "types/order_key.h"

namespace lockstep {

// Some of 64 consecutive times.
struct TimeWord {
  int64_t index = 0;  // A time divided by 64, rounded down.
  uint64_t bits = 0;

  int64_t GetFirstTime() const { return index * 64 + std::countr_zero(bits); }
  int64_t GetLastTime() const { return index * 64 + 63 - std::countl_zero(bits); }
};

// A set of finite times, as a sparse bitmap. Not thread-safe.
class TimeSet {
 public:
  TimeSet() = default;
  TimeSet(const TimeSet&) = delete;
  TimeSet& operator=(const TimeSet&) = delete;

  void AddTime(int64_t time) { AddWord({time >> 6, uint64_t{1} << (time & 63)}); }

  void AddWord(TimeWord word) {
    CacheEntry& cached = GetCacheEntry(word.index);
    if (cached.index != word.index) cached = {word.index, &words_[word.index]};
    *cached.bits |= word.bits;
    first_time_ = std::min(first_time_, word.GetFirstTime());
  }

  // kMaxWatermark if the set is empty.
  int64_t first_time() const { return first_time_; }
  bool HasTimeUntil(int64_t max_time) const { return first_time_ <= max_time && !words_.empty(); }

  // Removes the times up to `max_time`, and calls `visit(word)` with them in ascending order.
  template <typename Visit>
  void RemoveTimes(int64_t max_time, const Visit& visit) {
    while (HasTimeUntil(max_time)) {
      auto& [index, bits] = *words_.begin();
      const TimeWord removed{index, index < max_time >> 6 ? bits : bits & ~uint64_t{0} >> (63 - (max_time & 63))};
      bits ^= removed.bits;
      if (bits == 0) {
        GetCacheEntry(index) = {};
        words_.erase(words_.begin());
      }
      first_time_ =
          words_.empty() ? kMaxWatermark : TimeWord{words_.begin()->first, words_.begin()->second}.GetFirstTime();
      visit(removed);
    }
  }

  template <typename Visit>
  void VisitWords(const Visit& visit) const {
    for (const auto& [index, bits] : words_) visit(TimeWord{index, bits});
  }

  size_t GetByteSize() const { return words_.size() * 3 * sizeof(TimeWord); }

 private:
  struct CacheEntry {
    int64_t index = kMaxWatermark;
    uint64_t* bits = nullptr;
  };

  CacheEntry& GetCacheEntry(int64_t index) { return cache_[index & (cache_.size() - 1)]; }

  std::map<int64_t, uint64_t> words_;
  std::array<CacheEntry, 128> cache_;  // Direct-mapped.
  int64_t first_time_ = kMaxWatermark;
};

}  // namespace lockstep
