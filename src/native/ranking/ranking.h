#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "plan/logical_plan.h"
#include "types/column.h"

namespace lockstep {

// Which rows of each window and key a window Top-N keeps. Window deduplication is a Top-1 by time.
struct Ranking {
  Schema input_schema;
  AttachedWindow window;
  std::vector<int> key_columns;
  std::vector<SortColumn> sort_columns;
  int64_t first_rank = 1;
  int64_t last_rank = 1;
  // The only sort column counts in whole milliseconds with NULL as 0, and the output has no rank column.
  bool is_deduplication = false;
  bool prefers_later_rows = false;  // Among ties.
  // Whether RowOrder::sort_keys says which of two rows is earlier. Otherwise their order of arrival does.
  bool reads_sort_keys = false;
};

// Accepts a WindowTopNNode or a WindowDeduplicateNode.
Ranking CreateRanking(const LogicalNode& node, bool reads_sort_keys);

// Compares rows by rank. Immutable.
class RankComparator {
 public:
  // `sort_indexes` locates each sort column, and then the sort keys if they are read, in the columns that are compared.
  // An index of -1 stands for a column that is constant.
  RankComparator(const Ranking& ranking, std::span<const int> sort_indexes);

  // Returns a negative number if the left row ranks first, and 0 if only their order of arrival can decide.
  int Compare(std::span<const ColumnPtr> left_columns, uint32_t left_row, std::span<const ColumnPtr> right_columns,
              uint32_t right_row) const {
    for (const Criterion& criterion : criteria_) {
      const int order =
          criterion.compare(*left_columns[criterion.index], left_row, *right_columns[criterion.index], right_row);
      if (order != 0) return order;
    }
    return 0;
  }

  // For two rows of the same columns, which are in order of arrival.
  bool RanksBefore(std::span<const ColumnPtr> columns, uint32_t left_row, uint32_t right_row) const {
    const int order = Compare(columns, left_row, columns, right_row);
    if (order != 0) return order < 0;
    return prefers_later_rows_ ? left_row > right_row : left_row < right_row;
  }

  // Whether a row that has just arrived ranks before an earlier one.
  bool DisplacesRow(std::span<const ColumnPtr> columns, uint32_t row, std::span<const ColumnPtr> earlier_columns,
                    uint32_t earlier_row) const {
    const int order = Compare(columns, row, earlier_columns, earlier_row);
    return order < 0 || (order == 0 && prefers_later_rows_);
  }

  // Returns a number for each row, from its first sort column. A row with a lower number ranks first; between equal
  // numbers, Compare decides.
  std::vector<int64_t> ComputePrefixes(std::span<const ColumnPtr> columns, size_t row_count) const;

  // Loads the first sort column of `rows`, other than kNoRow, into the CPU cache.
  void PrefetchRows(std::span<const ColumnPtr> columns, std::span<const uint32_t> rows) const;

 private:
  struct Criterion {
    int index = 0;
    int (*compare)(const Column& left, uint32_t left_row, const Column& right, uint32_t right_row) = nullptr;
  };

  std::vector<Criterion> criteria_;
  SortColumn prefix_sort_;  // Its column is an index like Criterion::index, or -1.
  bool reads_null_as_zero_;
  bool prefers_later_rows_;
};

}  // namespace lockstep
