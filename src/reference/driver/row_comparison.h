#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

namespace lockstep {

inline constexpr size_t kDefaultComparisonBytes = size_t{256} << 20;

// Calls `consume` with each row of a multiset. It may be called several times, and must give the same rows each time.
using RowScanner = std::function<void(const std::function<void(std::string_view row)>& consume)>;

struct DifferingRow {
  std::string row;
  int64_t excess_count = 0;  // Its occurrences on the left minus those on the right.
};

struct RowComparison {
  int64_t left_row_count = 0;
  int64_t right_row_count = 0;
  int64_t left_only_count = 0;
  int64_t right_only_count = 0;
  std::vector<DifferingRow> examples;  // The least differing rows, in byte order.

  bool IsEqual() const { return left_only_count == 0 && right_only_count == 0; }
};

// Compares two multisets of rows. One scan sums 128-bit row hashes into buckets. Only the rows of buckets whose sums
// differ are then loaded, in as many scans as it takes to stay near `memory_limit` bytes.
RowComparison CompareRows(const RowScanner& scan_left, const RowScanner& scan_right, size_t max_example_count,
                          size_t memory_limit = kDefaultComparisonBytes);

// Like CompareRows, but the examples are only rows that the left has more often.
RowComparison FindExcessRows(const RowScanner& scan_left, const RowScanner& scan_right, size_t max_example_count);

}  // namespace lockstep
