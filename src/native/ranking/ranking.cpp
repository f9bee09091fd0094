#include "native/ranking/ranking.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

#include "native/row_store.h"

namespace lockstep {
namespace {

constexpr int64_t kMinPrefix = std::numeric_limits<int64_t>::min();
constexpr int64_t kMaxPrefix = std::numeric_limits<int64_t>::max();

using CompareFunction = int (*)(const Column&, uint32_t, const Column&, uint32_t);

template <typename T>
int CompareElements(const T& left, const T& right) {
  if constexpr (std::is_same_v<T, StringRef>) {
    return left.view().compare(right.view());
  } else {
    if constexpr (std::is_same_v<T, double>) {
      if (std::isnan(left) || std::isnan(right)) return int{std::isnan(left)} - int{std::isnan(right)};
    }
    return int{right < left} - int{left < right};
  }
}

template <typename T>
struct ElementOrder {
  static int Compare(const Column& left, uint32_t left_row, const Column& right, uint32_t right_row) {
    return CompareElements(left.data<T>()[left_row], right.data<T>()[right_row]);
  }
};

struct NestedOrder {
  static int Compare(const Column& left, uint32_t left_row, const Column& right, uint32_t right_row) {
    const std::strong_ordering order = CompareKeys(left.GetValue(left_row), right.GetValue(right_row));
    return int{order > 0} - int{order < 0};
  }
};

template <typename Order, bool IsDescending, bool HasNullsFirst>
int CompareRows(const Column& left, uint32_t left_row, const Column& right, uint32_t right_row) {
  const bool is_left_null = left.IsNull(left_row);
  const bool is_right_null = right.IsNull(right_row);
  if (is_left_null || is_right_null) return (int{is_right_null} - int{is_left_null}) * (HasNullsFirst ? 1 : -1);
  return IsDescending ? Order::Compare(right, right_row, left, left_row)
                      : Order::Compare(left, left_row, right, right_row);
}

template <bool IsDescending>
int CompareMillis(const Column& left, uint32_t left_row, const Column& right, uint32_t right_row) {
  return CompareElements(left.data<Timestamp>()[left_row].millis, right.data<Timestamp>()[right_row].millis) *
         (IsDescending ? -1 : 1);
}

template <typename Order>
CompareFunction SelectDirection(const SortColumn& sort) {
  if (sort.is_descending)
    return sort.has_nulls_first ? CompareRows<Order, true, true> : CompareRows<Order, true, false>;
  return sort.has_nulls_first ? CompareRows<Order, false, true> : CompareRows<Order, false, false>;
}

CompareFunction SelectCompareFunction(const DataType& type, const SortColumn& sort) {
  if (type.IsNested()) return SelectDirection<NestedOrder>(sort);
  return VisitStorage(GetStorage(type), [&]<typename T>() { return SelectDirection<ElementOrder<T>>(sort); });
}

// Never decreases as the element increases.
template <typename T>
int64_t GetPrefix(const T& element) {
  if constexpr (std::is_same_v<T, double>) {
    if (std::isnan(element)) return kMaxPrefix;
    const auto bits = std::bit_cast<int64_t>(element + 0.0);  // The sum turns -0.0 into 0.0.
    return bits < 0 ? bits ^ kMaxPrefix : bits;
  } else if constexpr (std::is_same_v<T, Int128>) {
    return static_cast<int64_t>(std::clamp<Int128>(element, kMinPrefix, kMaxPrefix));
  } else if constexpr (std::is_same_v<T, Timestamp>) {
    return element.millis;
  } else if constexpr (std::is_same_v<T, StringRef>) {
    // Inline strings are padded with zeros, and the others have more than 8 bytes.
    return static_cast<int64_t>(__builtin_bswap64(LoadUnaligned<uint64_t>(element.data()))) ^ kMinPrefix;
  } else {
    return element;
  }
}

}  // namespace

Ranking CreateRanking(const LogicalNode& node, bool reads_sort_keys) {
  Ranking ranking{.input_schema = node.inputs.front()->schema, .reads_sort_keys = reads_sort_keys};
  if (const auto* top_n = std::get_if<WindowTopNNode>(&node.operation)) {
    ranking.window = top_n->window;
    ranking.key_columns = top_n->key_columns;
    ranking.sort_columns = top_n->sort_columns;
    ranking.first_rank = std::max<int64_t>(top_n->first_rank, 1);
    ranking.last_rank = std::max<int64_t>(top_n->last_rank, 0);
  } else {
    const auto& deduplicate = std::get<WindowDeduplicateNode>(node.operation);
    ranking.window = deduplicate.window;
    ranking.key_columns = deduplicate.key_columns;
    ranking.sort_columns = {{.column = deduplicate.time_column, .is_descending = deduplicate.keeps_last}};
    ranking.is_deduplication = true;
    ranking.prefers_later_rows = deduplicate.keeps_last;
  }
  return ranking;
}

RankComparator::RankComparator(const Ranking& ranking, std::span<const int> sort_indexes)
    : reads_null_as_zero_(ranking.is_deduplication), prefers_later_rows_(ranking.prefers_later_rows) {
  for (size_t index = 0; index < ranking.sort_columns.size(); ++index) {
    if (sort_indexes[index] < 0) continue;
    const SortColumn& sort = ranking.sort_columns[index];
    const CompareFunction compare_millis = sort.is_descending ? CompareMillis<true> : CompareMillis<false>;
    const DataType& type = ranking.input_schema[sort.column].type;
    if (criteria_.empty() && !type.IsNested())
      prefix_sort_ = {sort_indexes[index], sort.is_descending, sort.has_nulls_first};
    criteria_.push_back(
        {sort_indexes[index], ranking.is_deduplication ? compare_millis : SelectCompareFunction(type, sort)});
  }
  if (ranking.reads_sort_keys) {
    criteria_.push_back(
        {sort_indexes.back(), SelectDirection<ElementOrder<StringRef>>({.is_descending = prefers_later_rows_})});
  }
}

void RankComparator::PrefetchRows(std::span<const ColumnPtr> columns, std::span<const uint32_t> rows) const {
  if (prefix_sort_.column < 0) return;
  const Column& column = *columns[prefix_sort_.column];
  VisitStorage(column.storage(), [&]<typename T>() {
    for (const uint32_t row : rows) __builtin_prefetch(column.data<T>() + (row == kNoRow ? 0 : row));
  });
}

std::vector<int64_t> RankComparator::ComputePrefixes(std::span<const ColumnPtr> columns, size_t row_count) const {
  std::vector<int64_t> prefixes(row_count);
  if (prefix_sort_.column < 0) return prefixes;
  const Column& column = *columns[prefix_sort_.column];
  const int64_t direction_mask = prefix_sort_.is_descending ? -1 : 0;
  VisitStorage(column.storage(), [&]<typename T>() {
    std::transform(column.data<T>(), column.data<T>() + row_count, prefixes.begin(),
                   [=](const T& element) { return GetPrefix(element) ^ direction_mask; });
  });
  if (column.nulls() == nullptr || reads_null_as_zero_) return prefixes;
  for (size_t row = 0; row < row_count; ++row) {
    if (column.IsNull(row)) prefixes[row] = prefix_sort_.has_nulls_first ? kMinPrefix : kMaxPrefix;
  }
  return prefixes;
}

}  // namespace lockstep
