#include "native/ranking/window_rank_operator.h"

#include <algorithm>

#include "native/window_buffer_operator.h"

namespace lockstep {
namespace {

// Fewer outranked rows than this are not worth a compaction.
constexpr size_t kMinCompactedRowCount = 64;

std::vector<int> GetStoredSortIndexes(const Ranking& ranking, const WindowedInput& input) {
  std::vector<int> indexes;
  indexes.reserve(ranking.sort_columns.size() + 1);
  for (const SortColumn& sort : ranking.sort_columns) indexes.push_back(input.GetStoredIndex(sort.column));
  indexes.push_back(static_cast<int>(input.stored_types().size()) - 1);
  return indexes;
}

struct RankProgram {
  RankProgram(const Ranking& source, bool has_sort_key_output)
      : ranking(source),
        input(source.input_schema, source.key_columns, source.window, source.reads_sort_keys),
        comparator(source, GetStoredSortIndexes(source, input)),
        limit(static_cast<size_t>(source.last_rank)),
        emits_sort_keys(has_sort_key_output) {}

  Ranking ranking;
  WindowedInput input;
  RankComparator comparator;
  size_t limit;
  bool emits_sort_keys;
};

// Appends each row that outranks its key's threshold, the row that was last in the result when it was last computed.
// Outranked rows are removed once they are half of all rows, so a row costs constant time and snapshots mostly append.
class RankBuffer final : public WindowBuffer {
 public:
  RankBuffer(const RankProgram& program, const FiringWindow& window)
      : program_(program), window_(window), store_(program.input.stored_types()) {}

  void AddRows(size_t /*input_index*/, std::span<const ColumnPtr> columns, const HashedKeys& keys,
               std::span<const uint32_t> rows) override {
    if (program_.limit == 0) return;
    std::vector<uint32_t> slots(rows.size());
    keys_.FindOrInsert(keys, rows, slots.data());
    threshold_rows_.resize(keys_.size(), kNoRow);
    if (!IsTopOne()) lists_.resize(keys_.size());

    std::vector<uint32_t> candidates(rows.size());
    size_t candidate_count = 0;
    for (size_t index = 0; index < rows.size(); ++index) {
      const uint32_t threshold = threshold_rows_[slots[index]];
      if (threshold == kNoRow || program_.comparator.DisplacesRow(columns, rows[index], stored_columns(), threshold)) {
        candidates[candidate_count] = rows[index];
        slots[candidate_count++] = slots[index];
      }
    }
    const auto first_row = static_cast<uint32_t>(store_.size());
    store_.Append(columns, std::span(candidates).first(candidate_count));
    for (uint32_t index = 0; index < candidate_count; ++index) LinkRow(slots[index], first_row + index);
    if (outranked_count_ >= kMinCompactedRowCount && outranked_count_ * 2 >= store_.size()) RemoveOutrankedRows();
  }

  void Reserve(size_t key_count) override {
    keys_.Reserve(key_count);
    store_.Reserve(store_.size() * key_count / keys_.size());
    threshold_rows_.reserve(key_count);
  }

  size_t EmitRows(size_t row_budget, OperatorOutput& output) override {
    const auto skipped_count = static_cast<size_t>(program_.ranking.first_rank - 1);
    std::vector<uint32_t> rows;
    std::vector<int64_t> ranks;
    size_t work_count = 0;
    for (; !IsFinished() && work_count < row_budget; ++next_slot_) {
      const size_t begin = rows.size();
      work_count += AppendBestRows(next_slot_, rows);
      const auto group_rows = rows.begin() + static_cast<ptrdiff_t>(begin);
      rows.erase(group_rows, group_rows + static_cast<ptrdiff_t>(std::min(skipped_count, rows.size() - begin)));
      for (int64_t rank = program_.ranking.first_rank; ranks.size() < rows.size(); ++rank) ranks.push_back(rank);
    }
    if (!rows.empty()) output.Emit(0, CreateOutput(rows, ranks));
    return std::max<size_t>(work_count, 1);
  }

  bool IsFinished() const override { return next_slot_ == keys_.size(); }

  void Snapshot(const std::string& header_prefix, BlockIdSequence& block_ids, StateWriter& writer) override {
    const std::string header = header_prefix + '\0';
    if (next_slot_ == 0) return store_.Snapshot(header, block_ids, writer);
    std::vector<uint32_t> rows;
    for (uint32_t slot = next_slot_; slot < keys_.size(); ++slot) AppendBestRows(slot, rows);
    WriteBlocks(header, store_.rows(), rows, block_ids, writer);
  }

  OperatorMetrics GetMetrics() const override {
    const size_t index_size = (threshold_rows_.capacity() + previous_rows_.capacity()) * sizeof(uint32_t) +
                              lists_.capacity() * sizeof(RowList);
    return {keys_.size() - next_slot_, keys_.GetByteSize() + store_.GetByteSize() + index_size};
  }

 private:
  // The candidates of one key, linked through `previous_rows_`. A Top-1 has none: its threshold is its only candidate.
  struct RowList {
    uint32_t last_row = kNoRow;
    uint32_t row_count = 0;
  };

  bool IsTopOne() const { return program_.limit == 1; }
  std::span<const ColumnPtr> stored_columns() const { return store_.rows().columns; }

  void LinkRow(uint32_t slot, uint32_t row) {
    if (IsTopOne()) {
      uint32_t& best_row = threshold_rows_[slot];
      outranked_count_ += best_row != kNoRow;
      if (best_row == kNoRow || program_.comparator.RanksBefore(stored_columns(), row, best_row)) best_row = row;
    } else {
      RowList& list = lists_[slot];
      previous_rows_.push_back(std::exchange(list.last_row, row));
      outranked_count_ += ++list.row_count > program_.limit;
    }
  }

  // Appends the key's first `limit` rows by rank. Returns the number of its candidates.
  size_t AppendBestRows(uint32_t slot, std::vector<uint32_t>& rows) const {
    if (IsTopOne()) {
      rows.push_back(threshold_rows_[slot]);
      return 1;
    }
    const size_t begin = rows.size();
    for (uint32_t row = lists_[slot].last_row; row != kNoRow; row = previous_rows_[row]) rows.push_back(row);
    const std::span<uint32_t> candidates = std::span(rows).subspan(begin);
    const auto ranks_before = [&](uint32_t left, uint32_t right) {
      return program_.comparator.RanksBefore(stored_columns(), left, right);
    };
    const std::span<uint32_t> best_rows = candidates.first(std::min(candidates.size(), program_.limit));
    std::ranges::nth_element(candidates, best_rows.end(), ranks_before);
    std::ranges::sort(best_rows, ranks_before);
    rows.resize(begin + best_rows.size());
    return candidates.size();
  }

  // Ties stay in order of arrival, because that is their order by rank.
  void RemoveOutrankedRows() {
    std::vector<uint32_t> kept_rows;
    std::vector<uint32_t> previous_rows;
    for (uint32_t slot = 0; slot < keys_.size(); ++slot) {
      const auto begin = static_cast<uint32_t>(kept_rows.size());
      AppendBestRows(slot, kept_rows);
      const auto end = static_cast<uint32_t>(kept_rows.size());
      threshold_rows_[slot] = end - begin == program_.limit ? end - 1 : kNoRow;
      if (IsTopOne()) continue;
      lists_[slot] = {end - 1, end - begin};
      for (uint32_t row = begin; row < end; ++row) previous_rows.push_back(row == begin ? kNoRow : row - 1);
    }
    previous_rows_ = std::move(previous_rows);
    store_.Compact(kept_rows);
    outranked_count_ = 0;
  }

  Batch CreateOutput(std::span<const uint32_t> rows, std::span<const int64_t> ranks) const {
    const Ranking& ranking = program_.ranking;
    Batch batch{.row_count = rows.size()};
    program_.input.LoadColumns(store_.rows(), rows, window_.bounds, batch.columns);
    if (!ranking.is_deduplication) batch.columns.push_back(MakeBigIntColumn(ranks));
    if (program_.emits_sort_keys) {
      batch.order.sort_keys = window_.EncodeSortKeys(SelectElements(batch.columns, ranking.key_columns), ranks);
    }
    return batch;
  }

  const RankProgram& program_;
  FiringWindow window_;
  KeyTable keys_;
  RowStore store_;
  std::vector<uint32_t> threshold_rows_;  // By slot; kNoRow if unknown.
  std::vector<RowList> lists_;            // By slot.
  std::vector<uint32_t> previous_rows_;   // By row.
  size_t outranked_count_ = 0;
  uint32_t next_slot_ = 0;  // Lower slots have been emitted.
};

}  // namespace

OperatorFactory CompileWindowRankOperator(const Ranking& ranking, bool emits_sort_keys) {
  return [program = std::make_shared<const RankProgram>(ranking, emits_sort_keys)] {
    return CreateWindowBufferOperator({&program->input, 1}, [program](const FiringWindow& window) {
      return std::make_unique<RankBuffer>(*program, window);
    });
  };
}

}  // namespace lockstep
