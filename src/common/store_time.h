#pragma once

#include <cstdint>
#include <functional>
#include <optional>

namespace lockstep {

// The bounds of the present time by the clock of the store's server, in milliseconds since 1970.
struct StoreTime {
  int64_t min_ms = 0;
  int64_t max_ms = 0;
};

// Returns nothing while that time is unknown. Thread-safe; does not block.
using StoreTimeGetter = std::function<std::optional<StoreTime>()>;

}  // namespace lockstep
