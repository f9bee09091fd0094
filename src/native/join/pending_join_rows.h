#pragma once

#include <array>
#include <cstdint>
#include <deque>

#include "native/join/block_rows.h"
#include "native/join/interval_join_program.h"
#include "native/row_store.h"

namespace lockstep {

// A row's rank in the canonical order, with the watermark that it meets.
struct RowRank {
  int64_t watermark = 0;
  OrderKey order_key;

  auto operator<=>(const RowRank& other) const = default;
};

// The ordered rows of one side of a shard that have not taken effect. They wait, instead of their results, because a
// join's output can be far larger than its input. Not thread-safe.
class PendingJoinRows {
 public:
  // The arguments must outlive this object.
  PendingJoinRows(const IntervalJoinSide& side, PageAllocator& pages) : side_(side), pages_(pages) {}

  // The rows share the columns of `input` until CopyBorrowedRows, which must precede the next call.
  void BorrowRows(const Batch& input);
  void CopyBorrowedRows();

  bool IsEmpty() const { return batches_.empty(); }
  const OperatorMetrics& metrics() const { return metrics_; }

  // The next row.
  const Batch& batch() const { return batches_.front().rows; }
  uint32_t row() const { return row_; }
  const RowRank& rank() const { return rank_; }

  void RemoveRow() {
    if (++row_ == batch().row_count) return RemoveBatch();
    LoadRank();
  }

  // A block has the key columns, the input columns and the four parts of the rank.
  void Snapshot(const std::string& header, BlockIdSequence& block_ids, StateWriter& writer);
  void Restore(const Batch& rows);

 private:
  static constexpr size_t kRankColumnCount = 4;

  struct Entry {
    Batch rows;                           // The last columns are the rank.
    std::optional<BlockRows> paged_rows;  // Instead, in the form of a snapshot. Never in the first entry.
    OperatorMetrics metrics;              // Empty while the rows are borrowed.
    RowRank last_rank;
  };

  void LoadRank() {
    // Another core has written the columns, and a row takes too long for the hardware to see a stream.
    __builtin_prefetch(rank_columns_[row_ % kRankColumnCount] + row_ + 48);
    rank_ = {rank_columns_[0][row_], {rank_columns_[1][row_], rank_columns_[2][row_], rank_columns_[3][row_]}};
  }

  static RowRank GetRank(const Batch& rows, size_t row);
  void AddBatch(Batch rows);
  void LoadRows(Entry& entry);
  void SetMetrics(Entry& entry, const OperatorMetrics& metrics);
  void OpenBatch();
  void RemoveBatch();

  const IntervalJoinSide& side_;
  PageAllocator& pages_;
  std::vector<DataType> paged_types_;
  std::deque<Entry> batches_;
  uint32_t row_ = 0;
  std::array<const int64_t*, kRankColumnCount> rank_columns_ = {};
  RowRank rank_;
  OperatorMetrics metrics_;
};

}  // namespace lockstep
