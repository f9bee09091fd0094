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
  // The best rows of one key so far, as a heap whose top is the worst of them.
  struct RowHeap {
    size_t size = 0;
    int64_t max_prefix = std::numeric_limits<int64_t>::max();  // Of a full heap.
  };

  std::vector<uint32_t> SelectRows(const Batch& input) const {
    RowsByWindow groups = GroupRowsByWindow(input, ranking_.window);
    std::vector<ColumnPtr> columns = input.columns;
    columns.push_back(input.order.sort_keys);
    const KeyColumns keys(SelectElements(input.columns, ranking_.key_columns), input.row_count);
    const std::vector<int64_t> prefixes = comparator_.ComputePrefixes(columns, input.row_count);
    std::vector<uint32_t> kept_rows = std::move(groups.late_rows);
    for (const WindowRows& window : groups.windows) SelectWindowRows(columns, keys, prefixes, window.rows, kept_rows);
    std::ranges::sort(kept_rows);
    return kept_rows;
  }

  void SelectWindowRows(std::span<const ColumnPtr> columns, const KeyColumns& keys, std::span<const int64_t> prefixes,
                        std::span<const uint32_t> rows, std::vector<uint32_t>& kept_rows) const {
    std::vector<uint32_t> slots(rows.size());
    KeyTable key_table;
    key_table.FindOrInsert(keys, rows, slots.data());
    const size_t limit = ranking_.last_rank;
    if (key_table.size() * limit > rows.size() * kMaxHeapRowsPerRow) {
      kept_rows.insert(kept_rows.end(), rows.begin(), rows.end());
      return;
    }
    std::vector<RowHeap> heaps(key_table.size());
    std::vector<uint32_t> heap_rows(heaps.size() * limit);
    const auto ranks_before = [&](uint32_t left, uint32_t right) {
      if (prefixes[left] != prefixes[right]) return prefixes[left] < prefixes[right];
      return comparator_.RanksBefore(columns, left, right);
    };
    for (size_t index = 0; index < rows.size(); ++index) {
      RowHeap& heap = heaps[slots[index]];
      const uint32_t row = rows[index];
      if (prefixes[row] > heap.max_prefix) [[likely]] {
        continue;
      }
      uint32_t* const top = heap_rows.data() + slots[index] * limit;
      if (heap.size == limit) {
        if (!ranks_before(row, *top)) continue;
        std::pop_heap(top, top + heap.size--, ranks_before);
      }
      top[heap.size++] = row;
      std::push_heap(top, top + heap.size, ranks_before);
      if (heap.size == limit) heap.max_prefix = prefixes[*top];
    }
    for (size_t slot = 0; slot < heaps.size(); ++slot) {
      const uint32_t* const top = heap_rows.data() + slot * limit;
      kept_rows.insert(kept_rows.end(), top, top + heaps[slot].size);
    }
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
