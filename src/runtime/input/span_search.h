#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace lockstep {

// Returns a span of ranks with at most `max_row_count` rows: one with three quarters of that, or else the widest.
// `count_rows` ascends, and exceeds the limit at `excessive_span`. The result is 0 if no wider span fits.
inline uint64_t FindFittingSpan(uint64_t initial_span, uint64_t excessive_span, size_t max_row_count,
                                absl::FunctionRef<size_t(uint64_t span)> count_rows) {
  uint64_t fitting_span = 0;
  for (uint64_t span = std::min(initial_span, excessive_span - 1);;) {
    const size_t row_count = count_rows(span);
    (row_count > max_row_count ? excessive_span : fitting_span) = span;
    const bool is_nearly_full = row_count <= max_row_count && row_count * 4 >= max_row_count * 3;
    if (is_nearly_full || excessive_span - fitting_span <= 1) return fitting_span;
    // From a negative rank, `span` can exceed 2^63, and doubling it must not wrap around.
    span = std::min(fitting_span + (excessive_span - fitting_span) / 2, std::min(span, UINT64_MAX / 2) * 2 + 1);
  }
}

}  // namespace lockstep
