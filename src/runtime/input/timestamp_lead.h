#pragma once

#include <cstdint>

#include "types/calendar.h"

namespace lockstep {

// Returns how far a valid timestamp may be ahead of the nodes' wall time. A broker's timestamps are the clock of its
// log, so the nodes only reject one that would halt that clock for days.
constexpr int64_t GetMaxTimestampLeadMs(bool has_producer_timestamps) {
  return has_producer_timestamps ? 1000 : kMillisPerDay;
}

}  // namespace lockstep
