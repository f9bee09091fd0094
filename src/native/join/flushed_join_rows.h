#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "native/join/interval_join_program.h"
#include "native/join/time_set.h"
#include "native/operator.h"
#include "native/row_store.h"
#include "state/runs/keyed_runs.h"
#include "state/runs/run_queue.h"

namespace lockstep {

// The rows of one side of an interval join that have left its RowCache. Not thread-safe.
//
// Until its own expiry time, nothing can happen to a row with a positive time except that it matches. So until then it
// is an immutable entry, and a match is another one. A row that may have to be padded, or that its key's timer keeps
// longer, is also in a queue. It returns from there to the cache at its expiry time, when probes cease to see it.
class FlushedJoinRows {
 public:
  // `side` must outlive this object. With `keeps_order`, rows keep their order of arrival, and all rows of an outer
  // side return.
  FlushedJoinRows(const IntervalJoinSide& side, bool keeps_order, const std::shared_ptr<PageAllocator>& pages);

  // An entry has the event time as its time and its expiry time, so the clock of a probe is the expired time.
  KeyedRuns& runs() { return runs_; }

  // Whether the row is evicted at its own expiry time. The first such row of a key has the key's timer.
  static bool HasOwnTimer(const RunEntry& entry);
  static uint64_t GetSequenceNumber(const RunEntry& entry);  // As in RowCache.
  Batch DecodeStoredColumns(const EntryBuffer& entries) const;

  // A flush passes each block of the cache in order, in the form of RowCache::ImportRows. Returns the rows that stay.
  Batch AddBlock(const Batch& rows, int64_t expired_time);
  void FinishFlush();

  // For an outer side.
  void MarkMatched(const RunEntry& entry);

  // A lower bound of the event times of the rows that will return, or kMaxWatermark.
  int64_t GetNextReturnTime() const { return queue_.GetNextTime(); }

  // Removes some rows up to `expired_time` from the queue, and returns those that are still needed for ImportRows.
  Batch ReturnRows(int64_t expired_time, size_t& removed_row_count);

  void AdvanceExpiry(int64_t expired_time);

  void Snapshot(const std::string& header_prefix, BlockIdSequence& block_ids, StateWriter& writer);
  // Adds the rows' eviction times above the snapshot's `watermark` to `timer_times`.
  void Restore(ByteReader& header, const StateBlock& block, int64_t watermark, TimeSet& timer_times);

  OperatorMetrics GetMetrics() const;

 private:
  using RowIdentity = std::array<uint64_t, 2>;  // The key's hash, and the sequence number.

  std::vector<uint8_t> TakeMatchMarks(const EntryBuffer& entries);
  void FlushMarks();

  const IntervalJoinSide& side_;
  const bool keeps_order_;
  const std::shared_ptr<PageAllocator> pages_;
  std::vector<DataType> entry_types_;

  KeyedRuns runs_;
  RunQueue queue_;
  uint64_t last_sequence_number_ = 0;
  absl::flat_hash_map<RowIdentity, int64_t> unflushed_marks_;  // The event times of matched rows.
  KeyedRuns marks_;
  // For each flush: its last eviction time and the TimeWords of all, and their block in the last snapshot.
  std::map<std::pair<int64_t, std::string>, std::optional<uint64_t>> timer_blocks_;

  // Of the current flush.
  EntryBuffer new_entries_;
  TimeSet new_timer_times_;
};

}  // namespace lockstep
