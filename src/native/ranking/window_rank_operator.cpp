#include "native/ranking/window_rank_operator.h"

#include <algorithm>
#include <numeric>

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
// Outranked rows are removed once they are a third of all rows, so a row costs constant time and snapshots mostly
// append. The threshold of a Top-1 is always its best row, which is all that it keeps for a key.
class RankBuffer final : public WindowBuffer {
 public:
  RankBuffer(const RankProgram& program, const FiringWindow& window)
      : program_(program), window_(window), store_(program.input.stored_types()) {}

  void AddRows(size_t /*input_index*/, const Batch& input, std::span<const uint32_t> rows) override {
    if (program_.limit == 0) return;
    const std::span<const ColumnPtr> columns = input.columns;
    std::vector<uint32_t> slots(rows.size());
    keys_.FindOrInsert(program_.input.SelectKeys(input), rows, slots.data());
    threshold_rows_.resize(keys_.size(), kNoRow);
    if (!IsTopOne()) row_counts_.resize(keys_.size());

    std::vector<uint32_t> thresholds(rows.size());
    for (size_t index = 0; index < rows.size(); ++index) thresholds[index] = threshold_rows_[slots[index]];
    program_.comparator.PrefetchRows(stored_columns(), thresholds);
    std::vector<uint32_t> candidates(rows.size());
    size_t candidate_count = 0;
    for (size_t index = 0; index < rows.size(); ++index) {
      candidates[candidate_count] = rows[index];
      slots[candidate_count] = slots[index];
      candidate_count += thresholds[index] == kNoRow ||
                         program_.comparator.DisplacesRow(columns, rows[index], stored_columns(), thresholds[index]);
    }
    const auto first_row = static_cast<uint32_t>(store_.size());
    store_.Append(columns, std::span(candidates).first(candidate_count));
    for (uint32_t index = 0; index < candidate_count; ++index) AddCandidate(slots[index], first_row + index);
    if (outranked_count_ >= kMinCompactedRowCount && outranked_count_ * 3 >= store_.size()) RemoveOutrankedRows();
  }

  // Reserving the rows too would hold a third more memory while two windows are open.
  void Reserve(size_t key_count) override { keys_.Reserve(key_count); }

  size_t EmitRows(size_t row_budget, OperatorOutput& output) override {
    if (next_slot_ == 0) grouped_rows_ = GroupCandidates();
    std::vector<uint32_t> rows;
    std::vector<int64_t> ranks;
    size_t work_count = 0;
    for (; !IsFinished() && work_count < row_budget; ++next_slot_) {
      const std::span<const RankedRow> best_rows = SortCandidates(next_slot_, grouped_rows_);
      work_count += IsTopOne() ? 1 : row_counts_[next_slot_];
      for (int64_t rank = program_.ranking.first_rank; rank <= std::ssize(best_rows); ++rank) {
        rows.push_back(best_rows[rank - 1].row);
        ranks.push_back(rank);
      }
    }
    if (!rows.empty()) output.Emit(0, CreateOutput(rows, ranks));
    return std::max<size_t>(work_count, 1);
  }

  bool IsFinished() const override { return next_slot_ == keys_.size(); }

  void Snapshot(const std::string& header_prefix, BlockIdSequence& block_ids, StateWriter& writer) override {
    const std::string header = header_prefix + '\0';
    if (next_slot_ == 0) return store_.Snapshot(header, block_ids, writer);
    std::vector<uint32_t> rows;
    if (IsTopOne()) rows.assign(threshold_rows_.begin() + next_slot_, threshold_rows_.end());
    for (uint32_t row = 0; row < row_slots_.size(); ++row) {
      if (row_slots_[row] >= next_slot_) rows.push_back(row);
    }
    WriteDeferredBlocks(header, store_.PinRows(), std::move(rows), block_ids, writer);
  }

  void Restore(ByteReader& /*header*/, const Batch& rows) override {
    AddRows(0, rows, MakeRowRange(0, rows.row_count));
  }

  OperatorMetrics GetMetrics() const override {
    const size_t index_count =
        threshold_rows_.capacity() + row_counts_.capacity() + row_slots_.capacity() + grouped_rows_.ends.capacity();
    return {keys_.size() - next_slot_, keys_.GetByteSize() + store_.GetByteSize() + index_count * sizeof(uint32_t) +
                                           grouped_rows_.rows.capacity() * sizeof(RankedRow)};
  }

 private:
  struct RankedRow {
    int64_t prefix = 0;
    uint32_t row = 0;
  };

  // The candidates by ascending slot. A Top-1 has room for one row and no `ends`.
  struct GroupedRows {
    std::vector<RankedRow> rows;
    std::vector<uint32_t> ends;  // By slot.
  };

  bool IsTopOne() const { return program_.limit == 1; }
  std::span<const ColumnPtr> stored_columns() const { return store_.rows().columns; }

  void AddCandidate(uint32_t slot, uint32_t row) {
    if (IsTopOne()) {
      uint32_t& best_row = threshold_rows_[slot];
      outranked_count_ += best_row != kNoRow;
      if (best_row == kNoRow || program_.comparator.RanksBefore(stored_columns(), row, best_row)) best_row = row;
    } else {
      row_slots_.push_back(slot);
      outranked_count_ += ++row_counts_[slot] > program_.limit;
    }
  }

  // A counting sort, whose cache misses overlap. Those of a linked list for each key would not.
  GroupedRows GroupCandidates() const {
    if (IsTopOne()) return {std::vector<RankedRow>(1)};
    const std::vector<int64_t> prefixes = program_.comparator.ComputePrefixes(stored_columns(), store_.size());
    GroupedRows grouped{std::vector<RankedRow>(store_.size()), row_counts_};
    std::exclusive_scan(row_counts_.begin(), row_counts_.end(), grouped.ends.begin(), uint32_t{0});
    for (uint32_t row = 0; row < row_slots_.size(); ++row) {
      grouped.rows[grouped.ends[row_slots_[row]]++] = {prefixes[row], row};
    }
    return grouped;
  }

  // Returns the key's first `limit` rows by rank, which are valid until the next call.
  std::span<const RankedRow> SortCandidates(uint32_t slot, GroupedRows& grouped) const {
    if (IsTopOne()) {
      grouped.rows.front().row = threshold_rows_[slot];
      return grouped.rows;
    }
    const auto ranks_before = [&](const RankedRow& left, const RankedRow& right) {
      if (left.prefix != right.prefix) return left.prefix < right.prefix;
      return program_.comparator.RanksBefore(stored_columns(), left.row, right.row);
    };
    const auto candidates = std::span(grouped.rows).first(grouped.ends[slot]).last(row_counts_[slot]);
    const auto best_rows = candidates.first(std::min(candidates.size(), program_.limit));
    std::ranges::nth_element(candidates, best_rows.end(), ranks_before);
    std::ranges::sort(best_rows, ranks_before);
    return best_rows;
  }

  // Ties stay in order of arrival, because that is their order by rank.
  void RemoveOutrankedRows() {
    GroupedRows grouped = GroupCandidates();
    std::vector<uint32_t> kept_rows;
    kept_rows.reserve(store_.size() - outranked_count_);
    row_slots_.clear();
    for (uint32_t slot = 0; slot < keys_.size(); ++slot) {
      const std::span<const RankedRow> best_rows = SortCandidates(slot, grouped);
      for (const RankedRow& ranked : best_rows) kept_rows.push_back(ranked.row);
      threshold_rows_[slot] = best_rows.size() == program_.limit ? static_cast<uint32_t>(kept_rows.size()) - 1 : kNoRow;
      if (IsTopOne()) continue;
      row_counts_[slot] = static_cast<uint32_t>(best_rows.size());
      row_slots_.resize(kept_rows.size(), slot);
    }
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
  std::vector<uint32_t> row_counts_;      // By slot, except in a Top-1.
  std::vector<uint32_t> row_slots_;       // By row, except in a Top-1.
  GroupedRows grouped_rows_;              // During emission.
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
