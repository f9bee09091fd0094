#include "native/ranking/rank_filter.h"

#include <algorithm>
#include <atomic>
#include <limits>

#include "native/row_store.h"
#include "native/windowed_input.h"
#include "state/key_table.h"

namespace lockstep {
namespace {

// After a batch that keeps more than half of its rows, this many rows pass unexamined for each row of that batch.
constexpr int64_t kSkipFactor = 32;

// Bounds the memory of the heaps. A window with more keys than this allows is unlikely to shrink much.
constexpr size_t kMaxHeapRowsPerRow = 4;

std::vector<int> GetSortIndexes(const Ranking& ranking) {
  std::vector<int> indexes;
  indexes.reserve(ranking.sort_columns.size() + 1);
  for (const SortColumn& sort : ranking.sort_columns) indexes.push_back(sort.column);
  indexes.push_back(static_cast<int>(ranking.input_schema.size()));
  return indexes;
}

// The best rows so far of each key of one window. The arguments must outlive it.
class BestRows {
 public:
  BestRows(const RankComparator& comparator, std::span<const ColumnPtr> columns, std::span<const int64_t> prefixes,
           size_t key_count, size_t limit)
      : comparator_(comparator),
        columns_(columns),
        prefixes_(prefixes),
        limit_(limit),
        heaps_(key_count),
        heap_rows_(key_count * limit) {}

  void OfferRow(uint32_t slot, uint32_t row) {
    if (prefixes_[row] <= heaps_[slot].max_prefix) [[unlikely]]
      InsertRow(slot, row);
  }

  void AppendRows(std::vector<uint32_t>& rows) const {
    for (size_t slot = 0; slot < heaps_.size(); ++slot) {
      const uint32_t* const top = heap_rows_.data() + slot * limit_;
      rows.insert(rows.end(), top, top + heaps_[slot].size);
    }
  }

 private:
  // Its top is the worst row.
  struct RowHeap {
    size_t size = 0;
    int64_t max_prefix = std::numeric_limits<int64_t>::max();  // Of a full heap.
  };

  [[gnu::noinline]] void InsertRow(uint32_t slot, uint32_t row) {
    const auto ranks_before = [&](uint32_t left, uint32_t right) {
      if (prefixes_[left] != prefixes_[right]) return prefixes_[left] < prefixes_[right];
      return comparator_.RanksBefore(columns_, left, right);
    };
    RowHeap& heap = heaps_[slot];
    uint32_t* const top = heap_rows_.data() + slot * limit_;
    if (heap.size == limit_) {
      if (!ranks_before(row, *top)) return;
      std::pop_heap(top, top + heap.size--, ranks_before);
    }
    top[heap.size++] = row;
    std::push_heap(top, top + heap.size, ranks_before);
    if (heap.size == limit_) heap.max_prefix = prefixes_[*top];
  }

  const RankComparator& comparator_;
  std::span<const ColumnPtr> columns_;
  std::span<const int64_t> prefixes_;
  size_t limit_;
  std::vector<RowHeap> heaps_;  // By slot.
  std::vector<uint32_t> heap_rows_;
};

class RankFilter final : public Transform {
 public:
  explicit RankFilter(const Ranking& ranking) : ranking_(ranking), comparator_(ranking, GetSortIndexes(ranking)) {}

  Batch Apply(const Batch& input) const override {
    const auto row_count = static_cast<int64_t>(input.row_count);
    if (row_count <= ranking_.last_rank || ranking_.last_rank == 0) return input;
    if (skipped_row_count_.load(std::memory_order_relaxed) > 0) {
      skipped_row_count_.fetch_sub(row_count, std::memory_order_relaxed);
      return input;
    }
    const std::vector<uint32_t> kept_rows = SelectRows(input);
    if (kept_rows.size() * 2 > input.row_count) {
      skipped_row_count_.store(row_count * kSkipFactor, std::memory_order_relaxed);
    }
    return kept_rows.size() == input.row_count ? input : TakeRows(input, kept_rows);
  }

 private:
  // Most rows of a batch are in one window. They need no list, and all keys are looked up in one pass.
  std::vector<uint32_t> SelectRows(const Batch& input) const {
    std::vector<ColumnPtr> columns = input.columns;
    columns.push_back(input.order.sort_keys);
    const KeyColumns keys(SelectElements(input.columns, ranking_.key_columns), input.row_count);
    const std::vector<int64_t> prefixes = comparator_.ComputePrefixes(columns, input.row_count);
    std::vector<uint32_t> kept_rows;
    const auto select_window_rows = [&](RowList rows, const auto& is_in_window) {
      std::vector<uint32_t> slots(rows.size());
      KeyTable key_table;
      key_table.FindOrInsert(keys, rows, slots.data());
      if (key_table.size() * ranking_.last_rank > rows.size() * kMaxHeapRowsPerRow) {
        return rows.ForEach([&](size_t /*index*/, size_t row) {
          if (is_in_window(row)) kept_rows.push_back(row);
        });
      }
      BestRows best_rows(comparator_, columns, prefixes, key_table.size(), ranking_.last_rank);
      rows.ForEach([&, slot_data = slots.data()](size_t index, size_t row) {
        if (is_in_window(row)) [[likely]]
          best_rows.OfferRow(slot_data[index], row);
      });
      best_rows.AppendRows(kept_rows);
    };

    const AttachedWindow& window = ranking_.window;
    const auto* starts = input.columns[window.start_column]->data<Timestamp>();
    const auto* ends = input.columns[window.end_column]->data<Timestamp>();
    const int64_t* watermarks = input.order.watermarks ? input.order.watermarks->data<int64_t>() : nullptr;
    const WindowBounds bounds{ends[input.row_count / 2].millis, starts[input.row_count / 2].millis};
    std::vector<uint32_t> other_rows;
    select_window_rows(RowList(0, input.row_count),
                       [=, &other_rows, fire_time = window.spec.GetFireTime(bounds.end)](size_t row) {
                         if (ends[row].millis == bounds.end && starts[row].millis == bounds.start &&
                             (watermarks == nullptr || watermarks[row] < fire_time)) [[likely]] {
                           return true;
                         }
                         other_rows.push_back(row);
                         return false;
                       });
    if (!other_rows.empty()) {
      const Batch windows{
          input.row_count, {columns[window.start_column], columns[window.end_column]}, {input.order.watermarks}};
      RowsByWindow groups =
          GroupRowsByWindow(TakeRows(windows, other_rows), {.spec = window.spec, .start_column = 0, .end_column = 1});
      for (const uint32_t index : groups.late_rows) kept_rows.push_back(other_rows[index]);
      for (WindowRows& group : groups.windows) {
        for (uint32_t& row : group.rows) row = other_rows[row];
        select_window_rows(RowList(group.rows), [](size_t /*row*/) { return true; });
      }
    }
    std::ranges::sort(kept_rows);
    return kept_rows;
  }

  Ranking ranking_;
  RankComparator comparator_;
  mutable std::atomic<int64_t> skipped_row_count_ = 0;
};

}  // namespace

std::shared_ptr<const Transform> CreateRankFilter(const Ranking& ranking) {
  return std::make_shared<RankFilter>(ranking);
}

}  // namespace lockstep
