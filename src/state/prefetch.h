#pragma once

#include <cstddef>
#include <cstdint>

namespace lockstep {

// Prefetches the element `distance` after `element`, which may lie beyond the column. An operator reads an input column
// in short runs between other work, and the hardware prefetcher starts anew for each run.
template <typename T>
void PrefetchAhead(const T& element, size_t distance) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): pointer arithmetic beyond the column would be undefined.
  __builtin_prefetch(reinterpret_cast<const void*>(reinterpret_cast<uintptr_t>(&element) + distance * sizeof(T)));
}

}  // namespace lockstep
