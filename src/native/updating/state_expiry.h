#pragma once

#include <algorithm>

#include "types/order_key.h"
#include "types/value.h"

namespace lockstep {

// When the state of an operator expires (docs/equality.md, "State TTL").
struct StateExpiry {
  int64_t ttl_ms = 0;                   // 0 for never.
  int64_t first_clock = kMinWatermark;  // The first finite value of the clock, once it is known.

  // `stamp` is the clock of the last write.
  bool IsExpired(int64_t stamp, int64_t clock) const { return Int128{std::max(stamp, first_clock)} + ttl_ms <= clock; }

  // Returns a clock at which that holds, or kMaxWatermark.
  int64_t GetExpiryTime(int64_t stamp) const {
    stamp = std::max(stamp, first_clock);
    return stamp == kMinWatermark ? kMaxWatermark : std::min(stamp, kMaxWatermark - ttl_ms) + ttl_ms;
  }
};

}  // namespace lockstep
