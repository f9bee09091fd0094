#pragma once

#include <algorithm>

#include "connectors/source.h"

namespace lockstep {

// A record that is readable at most this long after its timestamp keeps its own step in a live job. A later one may
// find that step ended, so a backlog must give it the time at which it became readable, if the log has that time.
inline int64_t GetMaxPunctualDelayMs(const WatermarkOptions& options) {
  const int64_t margin_ms = std::min(options.tick_interval_ms, WatermarkOptions{}.tick_interval_ms);
  return std::max<int64_t>(options.max_append_delay_ms - margin_ms, 0);
}

}  // namespace lockstep
