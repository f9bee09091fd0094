#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "state/runs/keyed_runs.h"

// Batched probes of an interval join's flushed rows, for about a thousand consecutive input rows. The results are valid
// until the next flush. Neither class is thread-safe.
namespace lockstep {

// The input rows, and the runs in which they are looked up.
struct LookupSource {
  KeyedRuns* runs = nullptr;
  std::vector<ColumnPtr> key_columns;
  uint32_t first_row = 0;  // An input row's index is relative to this row of the columns.
};

// Selects the flushed rows with the key of an input row and an event time in a range.
struct RowLookup {
  uint32_t index = 0;
  int64_t min_time = kMinWatermark;
  int64_t max_time = kMaxWatermark;
};

// The possible partners of each input row.
class PartnerLookup {
 public:
  PartnerLookup() = default;
  // `lookups` ascend by index. The other rows have no partner.
  PartnerLookup(const LookupSource& source, std::span<const RowLookup> lookups, int64_t expired_time);

  bool MayHavePartners(uint32_t index) const { return index < results_.size() && results_[index].count != 0; }

  // Visits those above `expired_time` by time, and then in order of arrival. Requires MayHavePartners.
  void VisitPartners(uint32_t index, int64_t expired_time, absl::FunctionRef<void(const RunEntry& entry)> visit) const;

 private:
  // The partners are too many to hold, and VisitPartners scans them.
  static constexpr uint32_t kScannedCount = UINT32_MAX;

  struct Result {
    uint32_t probe_index = 0;
    uint32_t begin = 0;  // In `partner_order_`.
    uint32_t count = 0;
  };

  KeyedRuns* runs_ = nullptr;
  EntryBuffer keys_;
  std::vector<RunProbe> probes_;
  std::vector<Result> results_;  // By index.
  EntryBuffer partners_;
  std::vector<uint32_t> partner_order_;
};

// The timer that the flushed rows of its own side give each input row's key.
class TimerLookup {
 public:
  TimerLookup() = default;

  // A row's flushed timer matters only if its key has a later timer than the row, in the cache or in the runs. So
  // `lookups` has an unbounded range for each row of the first kind, and otherwise the times after the row's.
  TimerLookup(LookupSource source, size_t row_count, std::vector<RowLookup> lookups, int64_t expired_time);

  // For a row of the first kind that is unlikely to need its result: FindTimerTime probes for it alone.
  void DeferLookup(uint32_t index) { timer_times_[index] = kMinWatermark; }

  // Returns the least timer time above `expired_time`, or kMaxWatermark if there is none or it does not matter.
  int64_t FindTimerTime(uint32_t index, int64_t expired_time) {
    return timer_times_.empty()                 ? kMaxWatermark
           : timer_times_[index] > expired_time ? timer_times_[index]
                                                : ProbeAgain(index, expired_time);
  }

 private:
  void ProbeTimers(std::span<const RowLookup> lookups, int64_t expired_time);
  int64_t ProbeAgain(uint32_t index, int64_t expired_time);

  LookupSource source_;
  std::vector<int64_t> timer_times_;  // By index.
};

}  // namespace lockstep
