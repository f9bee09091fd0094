#include "native/ranking/ranking.h"

#include <algorithm>
#include <cmath>

namespace lockstep {
namespace {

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
    : prefers_later_rows_(ranking.prefers_later_rows) {
  for (size_t index = 0; index < ranking.sort_columns.size(); ++index) {
    if (sort_indexes[index] < 0) continue;
    const SortColumn& sort = ranking.sort_columns[index];
    const CompareFunction compare_millis = sort.is_descending ? CompareMillis<true> : CompareMillis<false>;
    const DataType& type = ranking.input_schema[sort.column].type;
    criteria_.push_back(
        {sort_indexes[index], ranking.is_deduplication ? compare_millis : SelectCompareFunction(type, sort)});
  }
  if (ranking.reads_sort_keys) {
    criteria_.push_back(
        {sort_indexes.back(), SelectDirection<ElementOrder<StringRef>>({.is_descending = prefers_later_rows_})});
  }
}

}  // namespace lockstep
