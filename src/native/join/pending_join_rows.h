#pragma once

#include <array>
#include <cstdint>
#include <deque>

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
  // `side` must outlive this object.
  explicit PendingJoinRows(const IntervalJoinSide& side) : side_(side) {}

  // The rows share the columns of `input` until CopyBorrowedRows, which must precede the next call.
  void BorrowRows(const Batch& input);
  void CopyBorrowedRows();

  bool IsEmpty() const { return batches_.empty(); }
  size_t byte_size() const { return byte_size_; }

  // The next row.
  const Batch& batch() const { return batches_.front().rows; }
  uint32_t row() const { return row_; }
  const RowRank& rank() const { return rank_; }

  void RemoveRow() {
    if (++row_ == batch().row_count) return RemoveBatch();
    LoadRank();
  }

  // A block has the key columns, the input columns and the four parts of the rank.
  void Snapshot(const std::string& header, BlockIdSequence& block_ids, StateWriter& writer) const;
  void Restore(const Batch& rows);

 private:
  static constexpr size_t kRankColumnCount = 4;

  struct Entry {
    Batch rows;            // The last columns are the rank.
    size_t byte_size = 0;  // 0 while the rows are borrowed.
  };

  void LoadRank() {
    // Another core has written the columns, and a row takes too long for the hardware to see a stream.
    __builtin_prefetch(rank_columns_[row_ % kRankColumnCount] + row_ + 48);
    rank_ = {rank_columns_[0][row_], {rank_columns_[1][row_], rank_columns_[2][row_], rank_columns_[3][row_]}};
  }

  void AddBatch(Batch rows);
  void OpenBatch();
  void RemoveBatch();

  const IntervalJoinSide& side_;
  std::deque<Entry> batches_;
  uint32_t row_ = 0;
  std::array<const int64_t*, kRankColumnCount> rank_columns_ = {};
  RowRank rank_;
  size_t byte_size_ = 0;
};

}  // namespace lockstep
