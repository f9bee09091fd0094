#pragma once

#include <algorithm>

#include "common/environment.h"

namespace lockstep {

// Doubles from `first_delay`, at a `failure_count` of 1, up to `max_delay`.
inline Duration ComputeBackoff(int failure_count, Duration first_delay = std::chrono::milliseconds(100),
                               Duration max_delay = std::chrono::seconds(3)) {
  return std::min(first_delay * (1 << std::clamp(failure_count - 1, 0, 16)), max_delay);
}

}  // namespace lockstep
