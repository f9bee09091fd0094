#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "native/join/interval_join_program.h"
#include "native/operator.h"
#include "native/row_block.h"
#include "native/row_store.h"
#include "native/timer_queue.h"

namespace lockstep {

// The unflushed rows of one side of an interval join, each with its eviction time: that of the timer which will remove
// it. Rows expire roughly in order of arrival, so they are stored in blocks that are freed whole. Not thread-safe.
class RowCache {
 public:
  enum Flag : uint8_t {
    kMatched = 1,   // Or padded. Only kept for an outer side.
    kEvicted = 2,   // By a row of the other side, before its eviction time.
    kDeferred = 4,  // Only the ExpirationResolver knows whether it is evicted.
  };

  // An exported block has the stored columns, and then these. The last is optional, and 0 for a row that no flush has
  // numbered.
  enum ExtraColumn : uint8_t { kEvictionTimeColumn, kFlagsColumn, kIdColumn, kSequenceColumn };

  // The rows that one call has imported.
  struct ImportedRows {
    uint32_t first_row = 0;
    const Batch& rows;  // With the columns of an exported block.
  };
  using ImportCallback = std::function<void(const ImportedRows& imported)>;

  // `side` must outlive the cache. With `lists_matched_rows`, PopDueRows also returns rows that have
  // matched.
  RowCache(const IntervalJoinSide& side, bool lists_matched_rows);

  // How many rows the next Append can take.
  uint32_t GetFreeRowCount() const;

  // As RowBlock::Append. The rows are not cached yet. They get consecutive numbers, and the first is returned.
  uint32_t Append(std::span<const ColumnPtr> columns, size_t begin, uint32_t row_count, bool shares_strings);

  void CacheRow(uint32_t row, int64_t time, int64_t eviction_time) {
    Block& block = GetBlock(row);
    (*block.contents.eviction_times)[row % kBlockRowCount] = eviction_time;
    block.max_eviction_time = std::max(block.max_eviction_time, eviction_time);
    ++block.cached_row_count;
    if (!side_->is_outer) return;
    block.min_unmatched_time = std::min(block.min_unmatched_time, time);
    ScheduleRow(block, row, eviction_time);
  }

  int64_t GetEvictionTime(uint32_t row) const { return (*GetBlock(row).contents.eviction_times)[row % kBlockRowCount]; }

  bool HasFlag(uint32_t row, Flag flag) const {
    return (GetBlock(row).marks.GetFlags(row % kBlockRowCount) & flag) != 0;
  }
  void SetFlag(uint32_t row, uint8_t flag) {
    Block& block = GetBlock(row);
    if (block.marks.flags.empty())
      block.marks.flags.resize(block.contents.rows->IsFull() ? block.contents.rows->row_count() : kBlockRowCount);
    uint8_t& flags = block.marks.flags[row % kBlockRowCount];
    block.is_changed |= (flags & flag) == 0;
    flags |= flag;
  }

  // Few rows have an id, which unlike their number stays the same in a snapshot. It is empty for the others.
  std::string_view GetRowId(uint32_t row) const;
  void SetRowId(uint32_t row, std::string id);

  // Ascends with the order in which the rows of one key have arrived.
  uint64_t GetSequenceNumber(uint32_t row) const;

  // Gives at most RowBlock::kMaxRowCount flushed rows the numbers from 0 on, until the next call. They are not cached.
  void SetTransientRows(const Batch& rows);

  // Returns a stored column with its own strings. kNoRow gives NULL.
  ColumnPtr TakeRows(size_t stored_index, std::span<const uint32_t> rows) const {
    return TakeBlockRows(block_rows_, side_->stored_types[stored_index], stored_index, rows);
  }
  std::vector<ColumnPtr> TakeKeys(std::span<const uint32_t> rows);

  // A lower bound of the eviction times of the rows that PopDueRows will return, or kMaxWatermark.
  int64_t GetNextDueTime() const { return std::min(due_rows_.GetNextTime(), min_unqueued_time_); }
  bool HasDueRows(int64_t watermark) const { return GetNextDueTime() <= std::min(watermark, kMaxWatermark - 1); }

  // Appends up to `max_count` rows of an outer side with the eviction time GetNextDueTime(), possibly none.
  void PopDueRows(size_t max_count, std::vector<uint32_t>& rows);

  // Returns the greatest time up to `max_time` that precedes the event time of every row that may still be padded.
  int64_t FindTimeBeforeUnmatchedRows(int64_t max_time);

  // Invalidates the rows that are not cached at `watermark` and not due.
  void FreeExpiredBlocks(int64_t watermark);
  bool IsStored(uint32_t row) const { return blocks_[row / kBlockRowCount] != nullptr; }  // Until the next Append.

  // Whether a few long-lived rows keep most blocks from being freed.
  bool IsFragmented(size_t live_row_count) const {
    return stored_row_count_ > 4 * live_row_count + 4 * size_t{kBlockRowCount};
  }

  // Empties the cache, and then passes the rows that are needed at `watermark` to `consume`, in exported blocks.
  void ReleaseBlocks(int64_t watermark, const std::function<void(const Batch& rows)>& consume);

  void Snapshot(const std::string& header, int64_t watermark, BlockIdSequence& block_ids, StateWriter& writer);

  // Stores those rows of an exported block that are needed at `watermark`.
  void ImportRows(const Batch& rows, int64_t watermark, const ImportCallback& on_import);

  // The count includes the expired rows of blocks that have cached ones.
  OperatorMetrics GetMetrics() const;

 private:
  static constexpr uint32_t kBlockRowCount = RowBlock::kMaxRowCount;

  using EvictionTimes = std::array<int64_t, kBlockRowCount>;  // kMinWatermark for a row that was never cached.

  // It does not change once `rows` is full and a call of the operator has ended.
  struct Contents {
    std::shared_ptr<RowBlock> rows;
    std::shared_ptr<EvictionTimes> eviction_times;
  };

  struct Marks {
    std::vector<uint8_t> flags;  // Empty if none is set.
    std::map<uint32_t, std::string> ids;
    std::vector<int64_t> sequence_numbers;  // Empty if no flush has numbered a row.

    uint8_t GetFlags(uint32_t offset) const { return flags.empty() ? 0 : flags[offset]; }
  };

  struct Block {
    Contents contents;
    int64_t max_eviction_time = kMinWatermark;
    int64_t queued_until = kMinWatermark;  // Rows up to this eviction time are, or were, in `due_rows_`.
    int64_t min_unqueued_time = kMaxWatermark;
    int64_t min_unmatched_time = kMaxWatermark;  // A lower bound of the event times of the rows that may be padded.
    uint64_t first_sequence_number = 0;
    uint32_t cached_row_count = 0;
    bool is_changed = true;  // Since the snapshot that has it as `block_id`.
    uint64_t block_id = 0;
    Marks marks;
  };

  Block& GetBlock(uint32_t row) const { return *blocks_[row / kBlockRowCount]; }
  bool HasOpenBlock() const { return !block_order_.empty() && !blocks_[block_order_.back()]->contents.rows->IsFull(); }

  void ScheduleRow(Block& block, uint32_t row, int64_t eviction_time) {
    if (eviction_time <= block.queued_until) return due_rows_.AddTimer(eviction_time, row);
    block.min_unqueued_time = std::min(block.min_unqueued_time, eviction_time);
    min_unqueued_time_ = std::min(min_unqueued_time_, eviction_time);
  }

  void AddBlock();
  void QueueNextRows();
  int64_t FindMinUnmatchedTime(const Block& block) const;
  void UpdateSizes();
  // The result may be called on any thread, at any time if the block is full.
  std::function<Batch()> PrepareExport(const Block& block, int64_t watermark) const;

  const IntervalJoinSide* side_;
  bool lists_matched_rows_;
  std::vector<std::unique_ptr<Block>> blocks_;  // The first has the transient rows.
  std::vector<const RowBlock*> block_rows_;
  std::vector<uint32_t> block_order_;  // The indexes of the other blocks that are not null, from the oldest.
  std::vector<uint32_t> free_block_indexes_;
  uint64_t next_sequence_number_ = uint64_t{1} << 62;  // Above the numbers of flushes.
  // Rows enter the queue shortly before they are due, when most have matched and need no timer.
  TimerQueue due_rows_;
  int64_t min_unqueued_time_ = kMaxWatermark;
  size_t stored_row_count_ = 0;
  size_t cached_row_count_ = 0;
  size_t byte_size_ = 0;
};

}  // namespace lockstep
