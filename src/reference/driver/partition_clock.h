#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "reference/driver/partition_cursor.h"
#include "types/order_key.h"

namespace lockstep {

// Assigns the records of one partition to the steps of append order (docs/equality.md).
class ReferenceClock {
 public:
  // `overrides` are the partition's, by position. Both arguments must outlive the clock.
  ReferenceClock(const WatermarkOptions& options, std::span<const WatermarkOverride> overrides)
      : options_(options), overrides_(overrides) {}

  // Continues after records that left the clock at `time_ms`. A negative `tick_start_offset` stands for no record.
  void Restore(int64_t time_ms, int64_t tick_start_offset);

  // Call it once for each record, by ascending offset.
  int64_t AssignStep(const AppendedRecord& record);

  // Includes the last record.
  int64_t time_ms() const { return time_ms_; }

 private:
  const WatermarkOptions& options_;
  std::span<const WatermarkOverride> overrides_;  // Those after the last record.
  int64_t time_ms_ = kMinClock;
  int64_t ignored_end_offset_ = 0;
  int64_t shift_ms_ = 0;
  std::optional<int64_t> tick_;  // Of the last record.
  int64_t tick_start_offset_ = 0;
};

}  // namespace lockstep
