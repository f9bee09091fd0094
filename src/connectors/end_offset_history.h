#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "common/environment.h"

namespace lockstep {

// When one partition's log was first seen to reach its recent end offsets. Not thread-safe.
class EndOffsetHistory {
 public:
  void RecordEndOffset(int64_t offset, Duration time) {
    if (!entries_.empty() && offset <= entries_.back().offset) return;
    if (entries_.size() == kMaxEntryCount) entries_.pop_back();
    entries_.push_back({offset, time});
  }

  // Returns a time by which the log had all records below `end_offset`, which must not decrease between calls.
  std::optional<Duration> FindReadableTime(int64_t end_offset) {
    entries_.erase(entries_.begin(), std::ranges::lower_bound(entries_, end_offset, {}, &Entry::offset));
    return entries_.empty() ? std::nullopt : std::optional(entries_.front().time);
  }

 private:
  // They span more than the maximum append delay, after which the exact age of a record does not matter.
  static constexpr size_t kMaxEntryCount = 64;

  struct Entry {
    int64_t offset = 0;
    Duration time{};
  };

  std::vector<Entry> entries_;  // Ascending.
};

}  // namespace lockstep
