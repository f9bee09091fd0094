#pragma once

#include <algorithm>
#include <chrono>

#include "common/environment.h"
#include "connectors/source.h"
#include "runtime/input/timestamp_lead.h"
#include "types/order_key.h"

namespace lockstep {

// Relates a node's monotonic time to the timestamps of a table in timestamp order. Its time is the table's greatest
// clock plus the monotonic time since, so it is never ahead of the producers, whatever the nodes' wall clocks say
// (journal/bug-475-clock-error-and-output-order.md). Not thread-safe.
class InputClock {
 public:
  static constexpr int64_t kFutureRankOffset = kMinClock / 2;

  // Must precede the other calls. A `wall_time_ms` that is ahead does no harm, so it is the later of the nodes' median
  // and the store's time.
  void RecordPlan(Duration now, int64_t wall_time_ms, int64_t max_clock) {
    wall_offset_ms_ = std::max(wall_offset_ms_, wall_time_ms - ConvertToMs(now));
    offset_ms_ = std::max(offset_ms_, max_clock - ConvertToMs(now));
  }

  int64_t GetTimeMs(Duration time) const { return ConvertToMs(time) + offset_ms_; }

  // Returns the rank up to which cuts may pass a partition that had nothing unread at `caught_up_time`.
  int64_t ComputeFrontier(Duration caught_up_time, Duration now) const {
    // In a backlog, GetTimeMs is far behind the producers. A recent confirmation therefore covers all rows that have
    // been read, or one quiet partition would limit the others to the speed of real time.
    const int64_t max_rank = GetTimeMs(std::min(now, caught_up_time + kMaxCaughtUpAge)) + 1;
    return std::max(GetTimeMs(caught_up_time), std::min(GetWallTimeMs(caught_up_time), max_rank));
  }

  // A timestamp in the future of the wall time gets a negative rank. It then has no effect beside any other
  // timestamp, but still orders a table that has no others, as when the wall clocks are far behind.
  int64_t ConvertToRank(int64_t timestamp, bool is_from_producer, Duration now) const {
    if (timestamp == kNoAppendTimestamp || timestamp >= -kFutureRankOffset) return kMinClock;
    return timestamp > GetWallTimeMs(now) + GetMaxTimestampLeadMs(is_from_producer) ? timestamp + kFutureRankOffset
                                                                                    : timestamp;
  }

 private:
  static int64_t ConvertToMs(Duration time) { return time / std::chrono::milliseconds(1); }
  int64_t GetWallTimeMs(Duration time) const { return ConvertToMs(time) + wall_offset_ms_; }

  // Both are relative to the monotonic time, and never decrease.
  int64_t offset_ms_ = INT64_MIN;
  int64_t wall_offset_ms_ = INT64_MIN;
};

}  // namespace lockstep
