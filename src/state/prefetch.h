#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace lockstep {

inline constexpr size_t kCacheLineSize = 64;

// Prefetches the element `distance` after `element`, which may lie beyond the column. An operator reads an input column
// in short runs between other work, and the hardware prefetcher starts anew for each run.
template <typename T>
void PrefetchAhead(const T& element, size_t distance) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): pointer arithmetic beyond the column would be undefined.
  __builtin_prefetch(reinterpret_cast<const void*>(reinterpret_cast<uintptr_t>(&element) + distance * sizeof(T)));
}

// The same for each of `elements`, with one instruction for each cache line.
template <typename T>
void PrefetchRangeAhead(std::span<const T> elements, size_t distance) {
  for (size_t index = 0; index < elements.size(); index += kCacheLineSize / sizeof(T)) {
    PrefetchAhead(elements[index], distance);
  }
}

}  // namespace lockstep
