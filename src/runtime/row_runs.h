#pragma once

#include <cstddef>
#include <span>

namespace lockstep {

// Below this, the fixed costs of a batch exceed that of copying its rows into a larger one.
inline constexpr size_t kMinBatchRowCount = 512;

// Calls `consume` for consecutive runs of `items`. A run ends as soon as it has `min_row_count` rows.
template <typename Item, typename CountRows, typename Consume>
void ForEachRun(std::span<Item> items, CountRows count_rows, Consume consume,
                size_t min_row_count = kMinBatchRowCount) {
  for (size_t begin = 0, end = 0; begin < items.size(); begin = end) {
    for (size_t row_count = 0; end < items.size() && row_count < min_row_count; ++end)
      row_count += count_rows(items[end]);
    consume(items.subspan(begin, end - begin));
  }
}

}  // namespace lockstep
