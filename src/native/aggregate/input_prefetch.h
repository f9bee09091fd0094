#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

#include "types/column.h"

namespace lockstep {

// Loads the next chunk of an operator's input during the loops that compute on the current one. The processor drops
// prefetches beyond about 25 outstanding cache lines, so a burst of them gains nothing (journal/key-tables.md).
class InputPrefetch {
 public:
  // The chunk is the `row_count` rows of `columns` from `first_row` on.
  InputPrefetch(std::span<const ColumnPtr> columns, size_t first_row, size_t row_count) {
    for (const ColumnPtr& column : columns) {
      const size_t width = VisitStorage(column->storage(), []<typename T>() { return sizeof(T); });
      row_width_ += width;
      ranges_.push_back({column->data<char>() + first_row * width, row_count * row_width_});
    }
    for (Range& range : ranges_) range.end_index /= row_width_;
  }

  // Calls `function(index)` for each index below `row_count`, and prefetches the bytes of one row with each call.
  template <typename Function>
  [[gnu::always_inline]] void ForEachIndex(Function function) const {
    const size_t stride = row_width_;
    size_t index = 0;
    for (auto [address, end_index] : ranges_) {
#pragma clang loop unroll_count(2)
      for (; index < end_index; ++index, address += stride) {
        __builtin_prefetch(address);
        function(index);
      }
    }
  }

 private:
  struct Range {
    const char* address;
    size_t end_index;
  };

  absl::InlinedVector<Range, 16> ranges_;  // One for each column.
  size_t row_width_ = 0;
};

}  // namespace lockstep
