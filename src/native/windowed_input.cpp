#include "native/windowed_input.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>

#include "native/row_store.h"
#include "types/order_key.h"

namespace lockstep {
namespace {

ColumnPtr MakeBoundColumn(const DataType& type, int64_t bound, std::span<const uint32_t> rows) {
  auto column = std::make_shared<Column>(type, rows.size());
  std::fill_n(column->mutable_data<Timestamp>(), rows.size(), Timestamp{bound});
  if (!HasMissingRow(rows)) return column;
  for (size_t index = 0; index < rows.size(); ++index) {
    if (rows[index] == kNoRow) column->SetNull(index);
  }
  return column;
}

// Numbers the windows of a batch. Rows near a boundary alternate between windows at random, so a comparison with the
// previous row would be mispredicted; a direct-mapped cache hits either way.
class WindowIndex {
 public:
  struct Entry {
    WindowBounds bounds{kMinWatermark};
    int64_t fire_time = 0;
    size_t window_index = 0;
  };

  explicit WindowIndex(const WindowSpec& spec) : spec_(spec) {}

  const Entry& FindWindow(WindowBounds bounds, std::vector<WindowRows>& windows) {
    Entry& entry = cache_[static_cast<uint64_t>(bounds.end) * kMultiplier >> (64 - kCacheBits)];
    if (entry.bounds != bounds) [[unlikely]] {
      const auto [position, is_new] = window_indexes_.try_emplace({bounds.end, bounds.start}, windows.size());
      if (is_new) windows.push_back({bounds});
      entry = {bounds, spec_.GetFireTime(bounds.end), position->second};
    }
    return entry;
  }

 private:
  static constexpr int kCacheBits = 6;
  static constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;

  const WindowSpec& spec_;
  std::array<Entry, size_t{1} << kCacheBits> cache_;
  absl::flat_hash_map<std::pair<int64_t, int64_t>, size_t> window_indexes_;
};

// Returns the number of leading rows that are in the first row's window and not late.
size_t CountUniformRows(const Timestamp* starts, const Timestamp* ends, const int64_t* watermarks, size_t row_count,
                        int64_t fire_time) {
  size_t row = 0;
  while (row < row_count && ((ends[row].millis ^ ends[0].millis) | (starts[row].millis ^ starts[0].millis)) == 0 &&
         (watermarks == nullptr || watermarks[row] < fire_time)) {
    ++row;
  }
  return row;
}

}  // namespace

RowsByWindow GroupRowsByWindow(const Batch& input, const AttachedWindow& window) {
  const auto* starts = input.columns[window.start_column]->data<Timestamp>();
  const auto* ends = input.columns[window.end_column]->data<Timestamp>();
  const int64_t* watermarks = input.order.watermarks ? input.order.watermarks->data<int64_t>() : nullptr;

  RowsByWindow result;
  WindowIndex index(window.spec);
  const int64_t first_fire_time = index.FindWindow({ends[0].millis, starts[0].millis}, result.windows).fire_time;
  const size_t uniform_count = CountUniformRows(starts, ends, watermarks, input.row_count, first_fire_time);
  result.windows.front().rows = MakeRowRange(0, uniform_count);
  for (auto row = static_cast<uint32_t>(uniform_count); row < input.row_count; ++row) {
    const WindowIndex::Entry& entry = index.FindWindow({ends[row].millis, starts[row].millis}, result.windows);
    if (watermarks != nullptr && watermarks[row] >= entry.fire_time) [[unlikely]] {
      result.late_rows.push_back(row);
    } else {
      result.windows[entry.window_index].rows.push_back(row);
    }
  }
  std::erase_if(result.windows, [](const WindowRows& window_rows) { return window_rows.rows.empty(); });
  return result;
}

std::vector<int> GetDistributionKey(const std::vector<int>& key_columns, const AttachedWindow& window) {
  return key_columns.empty() ? std::vector<int>{window.end_column} : key_columns;
}

WindowedInput::WindowedInput(const Schema& schema, const std::vector<int>& key_columns, AttachedWindow window,
                             bool stores_sort_keys)
    : window_(std::move(window)),
      bound_type_(schema[window_.end_column].type),
      stores_sort_keys_(stores_sort_keys),
      stored_columns_(GetDistributionKey(key_columns, window_)),
      stored_indexes_(schema.size(), -1) {
  key_column_count_ = stored_columns_.size();
  for (int index = 0; index < std::ssize(stored_columns_); ++index) stored_indexes_[stored_columns_[index]] = index;
  for (int column = 0; column < std::ssize(schema); ++column) {
    if (stored_indexes_[column] >= 0 || column == window_.start_column || column == window_.end_column) continue;
    stored_indexes_[column] = static_cast<int>(stored_columns_.size());
    stored_columns_.push_back(column);
  }
  stored_types_ = SelectElements(GetColumnTypes(schema), stored_columns_);
  if (stores_sort_keys_) stored_types_.push_back({TypeKind::kBytes});
}

std::vector<ColumnPtr> WindowedInput::GetStoredColumns(const Batch& input) const {
  std::vector<ColumnPtr> columns = SelectElements(input.columns, stored_columns_);
  if (stores_sort_keys_) {
    LOCKSTEP_CHECK(input.order.sort_keys, "a batch of {} rows has no sort keys", input.row_count);
    columns.push_back(input.order.sort_keys);
  }
  return columns;
}

KeyColumns WindowedInput::SelectKeys(const Batch& stored_rows) const {
  const auto keys = std::span(stored_rows.columns).first(key_column_count_);
  return {{keys.begin(), keys.end()}, stored_rows.row_count};
}

ColumnPtr WindowedInput::LoadColumn(const Batch& stored_rows, int column, std::span<const uint32_t> rows,
                                    WindowBounds bounds) const {
  const int index = stored_indexes_[column];
  if (index >= 0) return TakeRowsOrNulls(*stored_rows.columns[index], rows);
  return MakeBoundColumn(bound_type_, column == window_.end_column ? bounds.end : bounds.start, rows);
}

void WindowedInput::LoadColumns(const Batch& stored_rows, std::span<const uint32_t> rows, WindowBounds bounds,
                                std::vector<ColumnPtr>& columns) const {
  for (int column = 0; column < std::ssize(stored_indexes_); ++column) {
    columns.push_back(LoadColumn(stored_rows, column, rows, bounds));
  }
}

}  // namespace lockstep
