#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "common/bytes.h"
#include "native/join/flushed_join_rows.h"
#include "native/join/flushed_row_lookup.h"
#include "native/join/interval_join_program.h"
#include "native/join/row_cache.h"
#include "native/join/row_time_list.h"
#include "native/join/time_set.h"
#include "native/join/version1_join_state.h"
#include "state/key_table.h"

namespace lockstep {

// Output rows of an interval join, as rows of its caches.
struct JoinResults {
  RowPairs rows;
  std::vector<int64_t> watermarks;  // Of the inputs.
  std::vector<int64_t> steps;       // See IntervalJoinCore::SetStep.
};

// The state of an interval join that belongs to keys: all of section 9 of docs/flink-semantics.md but `expiration`.
// Not thread-safe.
//
// A key's timer is always at the least eviction time of its cached rows, and a new row's eviction time is the later of
// that timer and its own expiry time. Neither depends on the watermarks between the key's rows. So timers need not
// fire: a key's list drops its evicted rows when it is next used.
//
// When the caches are large or memory is short, their rows are flushed to runs (FlushedJoinRows). A key's timer is then
// the earlier of its list's and its flushed rows'. Its list has all its expired rows whenever a row takes effect.
//
// Which rows are cached does not depend on the residual condition either, so pairs are only listed, and FlushPairs
// tests them together. A listed row without a partner is emitted with padding if it has not matched by then.
class IntervalJoinCore {
 public:
  struct Options {
    bool keeps_order = false;     // Otherwise the padded rows of one watermark, and rows of equal times, are unordered.
    bool shares_strings = false;  // See RowBlock::Append.
    std::shared_ptr<PageAllocator> pages;
    // Calls FlushPairs and FinishSteps. PadEvictedRows uses it to free the flushed rows that it has padded so far.
    std::function<void()> finish_steps;
    // Optional, with `keeps_order`. It is called before a timer's padded row is listed, and may call SetStep.
    std::function<void(int64_t timer_time, size_t side, std::string_view key, int64_t row_time)> announce_padding;
  };

  // An input row that is taking effect. It is valid until the next AddRow or FinishSteps.
  struct ArrivingRow {
    size_t side = 0;
    uint32_t row = 0;  // In the side's cache.
    uint32_t slot = 0;
    int64_t first_match_time = 0;
    int64_t last_match_time = 0;
    bool can_match = false;  // Its key has no NULL that prevents it.
    bool is_cached = false;
    bool is_late = false;  // The caller reports it.
  };

  using ResultConsumer = std::function<void(const JoinResults& results)>;

  // `program` must outlive the core.
  IntervalJoinCore(const IntervalJoinProgram& program, Options options, ResultConsumer consume_results);

  int64_t watermark() const { return watermark_; }
  void RaiseWatermark(int64_t watermark);

  // IntervalJoinSide::GetExpiration at the current watermark.
  int64_t expired_time(size_t side) const { return expired_times_[side]; }

  // Labels the results of the following calls.
  void SetStep(int64_t step) { step_ = step; }

  // Stores a row of `input` and caches it unless it is too late. The rows of one side are consecutive, and the next
  // batch begins at row 0. The caller then calls MatchRow if `expiration` allows it, and FinishRow.
  ArrivingRow AddRow(size_t side, const Batch& input, uint32_t row);

  // Pairs the row with the other side's, and evicts the expired ones of those.
  void MatchRow(const ArrivingRow& row);

  void FinishRow(const ArrivingRow& row) {
    if (!row.is_cached && program_.sides[row.side].is_outer) AddPair(row.side, row.row, kNoRow, watermark_);
  }

  // The other side's cached rows with the key of `row`.
  const RowTimeList& GetPartners(const ArrivingRow& row) const { return key_rows_[row.slot][1 - row.side]; }
  void EvictPartners(const ArrivingRow& row, int64_t max_time);

  // Returns bytes that are equal for equal keys.
  std::string EncodeKey(const ArrivingRow& row);

  // The times of a side's timers. The caller removes those that it has noticed.
  TimeSet& timer_times(size_t side) { return timer_times_[side]; }
  const std::array<TimeSet, 2>& timer_times() const { return timer_times_; }

  // A lower bound of the eviction times of the rows that timers have yet to pad, and of the expiry times of those that
  // have yet to return, or kMaxWatermark.
  int64_t GetNextPaddingTime() const;
  bool HasDuePadding(int64_t watermark) const;

  // Whether flushed rows have expired and not returned. AddRow returns all at once, and PadEvictedRows in steps.
  bool HasReturningRows() const { return next_return_time_ <= std::min(watermark_, kMaxWatermark - 1); }

  // Pads rows that timers have evicted, until listed_pair_count() reaches `max_pair_count`. Their watermark is
  // `result_watermark`, or else the greatest one below their eviction time.
  void PadEvictedRows(size_t max_pair_count, std::optional<int64_t> result_watermark);

  // Returns MarkerBound::limit for the keys of this core. All pairs must be flushed.
  int64_t FindMarkerLimit(int64_t output_watermark);

  // Includes the returned rows.
  size_t listed_pair_count() const { return flushed_pair_count_ + pairs_.watermarks.size(); }
  void FlushPairs();

  // Returns the output columns. Row numbers are valid until FinishSteps.
  Batch LoadRows(const RowPairs& pairs);
  RowCache& cache(size_t side) { return caches_[side]; }

  // Frees expired state. All pairs must be flushed.
  void FinishSteps();

  // Each header is `header_prefix` and then a tag that is not kExpirationTag.
  void Snapshot(const std::string& header_prefix, BlockIdSequence& block_ids, StateWriter& writer);
  void Restore(char tag, ByteReader& header, const StateBlock& block);

  OperatorMetrics GetMetrics() const;

 private:
  static constexpr size_t kMaxPairCount = 4096;

  // By side. Both share a cache line.
  struct alignas(32) KeyRows : std::array<RowTimeList, 2> {};

  // Consecutive rows of an input batch that have been stored and whose keys have been looked up. They outlast a call of
  // the operator, which may end after a few rows with many partners.
  struct PreparedRows {
    uint32_t begin = 0;
    bool has_next_row = false;  // In the batch.
    uint32_t first_stored_row = 0;
    std::vector<ColumnPtr> columns;  // The stored ones of the whole batch.
    std::vector<ColumnPtr> key_columns;
    const Timestamp* times = nullptr;
    std::vector<uint32_t> slots;
    PartnerLookup flushed_partners;
    TimerLookup flushed_timers;
  };

  void AddPair(size_t side, uint32_t row, uint32_t other_row, int64_t watermark) {
    pairs_.rows[side].push_back(row);
    pairs_.rows[1 - side].push_back(other_row);
    pairs_.watermarks.push_back(watermark);
    pairs_.steps.push_back(step_);
    if (pairs_.steps.size() == kMaxPairCount) FlushPairs();
  }

  // Fires the key's timer if it is due.
  RowTimeList& GetCurrentRows(size_t side, uint32_t slot) {
    RowTimeList& list = key_rows_[slot][side];
    if (!list.IsEmpty() && list.GetTimerTime() <= expired_times_[side])
      list.FireTimer(expired_times_[side], list_byte_size_);
    return list;
  }

  std::vector<uint32_t> FindOrInsertKeys(const std::vector<ColumnPtr>& stored_columns, RowList rows);
  void PrepareRows(size_t side, const Batch& input, uint32_t begin);
  void PrefetchKeys(std::span<const uint32_t> slots, size_t index) const;
  ColumnPtr EncodeKeys(size_t side, std::span<const uint32_t> rows);
  void PadEvictedRowsInOrder(int64_t result_watermark);
  bool IsResult(uint32_t left_row, uint32_t right_row, bool is_match);
  void IndexRows(size_t side, const RowCache::ImportedRows& imported, int64_t watermark);
  void RemoveUnusedKeys();
  void ClearLists();
  void ImportRows(size_t side, const Batch& rows, int64_t watermark);
  size_t GetTableByteSize() const;

  // In interval_join_flushing.cpp.
  void FlushRowsIfNeeded();
  void LookUpFlushedPartners(size_t side);
  void LookUpFlushedTimers(size_t side);
  void MatchFlushedAndListedRows(const ArrivingRow& row);
  int64_t GetNextReturnTime(size_t side) const;
  void UpdateNextReturnTime();
  void ReturnFlushedRows();

  const IntervalJoinProgram& program_;
  Options options_;
  ResultConsumer consume_results_;

  int64_t watermark_ = kMinWatermark;
  int64_t marker_limit_ = kMinWatermark;  // The last result of FindMarkerLimit.
  std::array<int64_t, 2> expired_times_ = {};
  std::array<RowCache, 2> caches_;
  std::array<FlushedJoinRows, 2> flushed_rows_;
  int64_t next_return_time_ = kMaxWatermark;
  std::array<TimeSet, 2> timer_times_;

  KeyTable keys_;
  std::vector<KeyRows> key_rows_;  // By slot.
  size_t list_byte_size_ = 0;
  int64_t rows_until_cleanup_;
  int64_t rows_until_flush_ = 0;  // Amortizes the copying of the rows that a flush leaves.

  std::array<PreparedRows, 2> prepared_rows_;
  JoinResults pairs_;
  std::array<EntryBuffer, 2> paired_entries_;  // The flushed rows of `pairs_`, by their transient number.
  std::array<int64_t, 2> min_paired_times_ = {kMaxWatermark, kMaxWatermark};
  size_t flushed_pair_count_ = 0;
  int64_t step_ = 0;

  int64_t restored_watermark_ = kMinWatermark;  // Of the snapshot that is being restored.
  Version1JoinState version1_state_;
};

}  // namespace lockstep
