#pragma once

#include <compare>
#include <cstdint>
#include <span>
#include <vector>

#include "plan/window.h"
#include "state/key_table.h"
#include "types/batch.h"

namespace lockstep {

// Windows fire in this order.
struct WindowBounds {
  int64_t end = 0;
  int64_t start = 0;

  auto operator<=>(const WindowBounds& other) const = default;
};

struct WindowRows {
  WindowBounds bounds;
  std::vector<uint32_t> rows;  // Ascending.
};

struct RowsByWindow {
  std::vector<WindowRows> windows;
  std::vector<uint32_t> late_rows;  // Their window has fired at their own watermark.
};

// `input` has at least one row.
RowsByWindow GroupRowsByWindow(const Batch& input, const AttachedWindow& window);

// The columns by which the rows of an operator over attached windows are distributed. Without `key_columns` the window
// is the key, so that different windows go to different shards.
std::vector<int> GetDistributionKey(const std::vector<int>& key_columns, const AttachedWindow& window);

// An input whose rows carry their window, and the form in which one window's state stores them: the distribution key
// first, then the other columns except the window's bounds. Immutable.
class WindowedInput {
 public:
  // With `stores_sort_keys`, the last stored column is RowOrder::sort_keys.
  WindowedInput(const Schema& schema, const std::vector<int>& key_columns, AttachedWindow window,
                bool stores_sort_keys = false);

  const AttachedWindow& window() const { return window_; }
  const std::vector<DataType>& stored_types() const { return stored_types_; }
  int GetColumnCount() const { return static_cast<int>(stored_indexes_.size()); }

  // Returns -1 for a bound that is not stored.
  int GetStoredIndex(int column) const { return stored_indexes_[column]; }

  std::vector<ColumnPtr> GetStoredColumns(const Batch& input) const;
  KeyColumns SelectKeys(const Batch& stored_rows) const;

  // Returns one of the input's columns for `rows` of `stored_rows`. kNoRow gives NULL.
  ColumnPtr LoadColumn(const Batch& stored_rows, int column, std::span<const uint32_t> rows, WindowBounds bounds) const;

  // Appends all of the input's columns to `columns`.
  void LoadColumns(const Batch& stored_rows, std::span<const uint32_t> rows, WindowBounds bounds,
                   std::vector<ColumnPtr>& columns) const;

 private:
  AttachedWindow window_;
  DataType bound_type_;
  bool stores_sort_keys_;
  size_t key_column_count_;
  std::vector<int> stored_columns_;
  std::vector<int> stored_indexes_;
  std::vector<DataType> stored_types_;
};

}  // namespace lockstep
