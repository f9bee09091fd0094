#include "native/ranking/rank_filter.h"

#include <algorithm>
#include <atomic>

#include "native/row_store.h"
#include "native/windowed_input.h"
#include "state/key_table.h"

namespace lockstep {
namespace {

// After a batch that keeps more than half of its rows, this many rows pass unexamined for each row of that batch.
constexpr int64_t kSkipFactor = 32;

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
    uint32_t begin = 0;
    uint32_t size = 0;
  };

  std::vector<uint32_t> SelectRows(const Batch& input) const {
    RowsByWindow groups = GroupRowsByWindow(input, ranking_.window);
    std::vector<ColumnPtr> columns = input.columns;
    columns.push_back(input.order.sort_keys);
    const HashedKeys keys(SelectElements(input.columns, ranking_.key_columns), input.row_count);
    std::vector<uint32_t> kept_rows = std::move(groups.late_rows);
    for (const WindowRows& window : groups.windows) SelectWindowRows(columns, keys, window.rows, kept_rows);
    std::ranges::sort(kept_rows);
    return kept_rows;
  }

  void SelectWindowRows(std::span<const ColumnPtr> columns, const HashedKeys& keys, std::span<const uint32_t> rows,
                        std::vector<uint32_t>& kept_rows) const {
    std::vector<uint32_t> slots(rows.size());
    KeyTable key_table;
    if (!ranking_.key_columns.empty()) key_table.FindOrInsert(keys, rows, slots.data());
    std::vector<RowHeap> heaps(std::max<size_t>(key_table.size(), 1));
    for (const uint32_t slot : slots) ++heaps[slot].size;
    const auto limit = static_cast<uint32_t>(ranking_.last_rank);
    auto kept_count = static_cast<uint32_t>(kept_rows.size());
    for (RowHeap& heap : heaps) heap = {std::exchange(kept_count, kept_count + std::min(heap.size, limit))};
    kept_rows.resize(kept_count);

    const auto ranks_before = [&](uint32_t left, uint32_t right) {
      return comparator_.RanksBefore(columns, left, right);
    };
    for (size_t index = 0; index < rows.size(); ++index) {
      RowHeap& heap = heaps[slots[index]];
      uint32_t* heap_rows = kept_rows.data() + heap.begin;
      if (heap.size == limit) {
        if (!ranks_before(rows[index], heap_rows[0])) continue;
        std::pop_heap(heap_rows, heap_rows + heap.size--, ranks_before);
      }
      heap_rows[heap.size++] = rows[index];
      std::push_heap(heap_rows, heap_rows + heap.size, ranks_before);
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
