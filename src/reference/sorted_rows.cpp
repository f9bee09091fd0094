#include "reference/sorted_rows.h"

#include <algorithm>

namespace lockstep {
namespace {

// The order on keys, except that 0.0 and -0.0 tie and that `sort` says where NULL goes.
std::strong_ordering CompareSortValues(const SortColumn& sort, const Value& left, const Value& right) {
  if (left.IsNull() || right.IsNull()) {
    return sort.has_nulls_first ? right.IsNull() <=> left.IsNull() : left.IsNull() <=> right.IsNull();
  }
  const auto* number = std::get_if<double>(&left.data);
  if (number != nullptr && *number == right.Get<double>()) return std::strong_ordering::equal;
  return sort.is_descending ? CompareKeys(right, left) : CompareKeys(left, right);
}

}  // namespace

size_t FindRankIndex(const std::vector<Row>& rows, const Row& row, std::span<const SortColumn> sort_columns) {
  const auto ranks_before = [&](const Row& left, const Row& right) {
    for (const SortColumn& sort : sort_columns) {
      const std::strong_ordering order = CompareSortValues(sort, left[sort.column], right[sort.column]);
      if (order != 0) return order < 0;
    }
    return false;
  };
  return std::ranges::upper_bound(rows, row, ranks_before) - rows.begin();
}

}  // namespace lockstep
