#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "common/buffer_manager.h"
#include "native/join/interval_join_program.h"

// Finds the spilled rows of an interval join that a batch of input needs, without reading the rows themselves. A key
// is represented by a 32-bit hash, so rows of other keys may be found too.
namespace lockstep {

// Returns the hash of the key of each of the first `row_count` rows.
std::vector<uint32_t> HashJoinKeys(const IntervalJoinSide& side, std::span<const ColumnPtr> stored_columns,
                                   size_t row_count);

struct SpilledRow {
  int64_t time = 0;
  int64_t timer_time = 0;  // As in RowTimeList.
  uint32_t key_hash = 0;
  uint32_t offset = 0;  // In its block.
};

// The cached rows that some input rows of one side need. At first these are the rows of that side which decide their
// eviction times: for each key, those whose timers lie in or nearest to the range of its input rows' times. Any timer
// after `horizon` is taken to outlast the input rows, so the range is limited to that. Not thread-safe.
class RowDemand {
 public:
  RowDemand(size_t input_row_count, int64_t horizon);

  // A row with no later one of its key is evicted at its own expiry time, so its key needs no rows of that side.
  // `may_have_later_row` covers the rows in memory, and SpilledRowIndex::MarkLaterRows the others.
  void AddInputRow(uint32_t key_hash, uint32_t slot, int64_t time, bool may_have_later_row);

  // Switches to the rows of the other side: those that lie up to these distances before and after the key's range, and
  // those that outlive their expiry time and so can be evicted by a row.
  void SelectPartners(int64_t distance_before, int64_t distance_after) {
    partner_distances_ = {distance_before, distance_after};
  }

  // A found row has the key with `slot`, so rows farther from that key's range are not needed.
  void RecordFoundRow(const SpilledRow& row, uint32_t slot);

  // Returns the slot of the only key with `key_hash`, if partners are selected and each input row of the key matches at
  // least half of the range that they all do.
  std::optional<uint32_t> FindSlotWithSharedPartners(uint32_t key_hash) const;

 private:
  friend class SpilledRowIndex;

  struct Range {
    int64_t min_time = 0;
    int64_t max_time = 0;
    int64_t nearest_before = kMinWatermark;
    int64_t nearest_after = kMaxWatermark;
    uint32_t slot = 0;  // kNoRow if several keys have the hash.
    bool may_have_later_row = false;
  };

  void MarkLaterRow(uint32_t key_hash, Range& range);
  std::span<const uint64_t> GetNeededFilter() const { return partner_distances_ ? filter_ : later_filter_; }

  // Whether one of some rows may be needed, given bounds of their timers.
  bool IsNeeded(uint32_t key_hash, int64_t min_timer_time, int64_t max_timer_time, bool outlives_expiry) const;

  int64_t horizon_;
  std::optional<std::pair<int64_t, int64_t>> partner_distances_;
  std::vector<uint64_t> filter_;        // One bit for each key.
  std::vector<uint64_t> later_filter_;  // The same for the keys that may have a later row. Empty if there are none.
  absl::flat_hash_map<uint32_t, Range> ranges_;
};

// Describes the cached rows of one block, in pages. Immutable.
class SpilledRowIndex {
 public:
  SpilledRowIndex(std::span<const SpilledRow> rows, PageAllocator& pages);

  size_t GetByteSize() const { return key_hashes_->size() + rows_->size(); }
  std::vector<SpilledRow> LoadRows() const;

  void MarkLaterRows(RowDemand& demand, int64_t min_input_time) const;

  // Returns the rows that `demand` needs and whose timers are after `expired_time`.
  std::vector<SpilledRow> FindRows(const RowDemand& demand, int64_t expired_time) const;

 private:
  // Calls `visit(index, key_hash)` for the hashes that `filter` may contain, until it returns false.
  template <typename Visit>
  void VisitKeyHashes(std::span<const uint64_t> filter, const Visit& visit) const;

  PagePtr key_hashes_;  // One for each row, or with few duplicates if that halves them. Every search reads this page.
  PagePtr rows_;
  int64_t min_timer_time_ = kMaxWatermark;
  int64_t max_timer_time_ = kMinWatermark;
  int64_t max_outliving_timer_time_ = kMinWatermark;  // Of the rows that outlive their expiry time.
};

}  // namespace lockstep
