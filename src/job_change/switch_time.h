#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "plan/window.h"

// The local time at which one version of a query takes over from another: each emits the windows that start on its
// side. `windows` are results of ListResultWindows, and must not be empty.
namespace lockstep {

// Returns the least such time from `min_time` on at which `windows` of all versions have a boundary. Unless they are
// all alike, none of them may span it. Whether there is a result does not depend on `min_time`.
std::optional<int64_t> FindSwitchTime(std::span<const WindowSpec> windows, int64_t min_time);

// Returns a local time after the start of every window that has fired at `watermark`, which may be infinite.
int64_t FindUnfiredWindowStart(std::span<const WindowSpec> windows, int64_t watermark);

// Returns the watermark at which every window that starts before `switch_time` has fired.
int64_t FindFinalWatermark(std::span<const WindowSpec> windows, int64_t switch_time);

}  // namespace lockstep
