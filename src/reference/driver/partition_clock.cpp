#include "reference/driver/partition_clock.h"

#include <algorithm>
#include <utility>

#include "types/calendar.h"

namespace lockstep {

void ReferenceClock::Restore(int64_t time_ms, int64_t tick_start_offset) {
  time_ms_ = time_ms;
  tick_start_offset_ = tick_start_offset;
  if (tick_start_offset >= 0) tick_ = FloorDivide(time_ms, options_.tick_interval_ms);
}

int64_t ReferenceClock::AssignStep(const AppendedRecord& record) {
  for (; !overrides_.empty() && overrides_.front().position <= MakePosition(record.offset);
       overrides_ = overrides_.subspan(1)) {
    const WatermarkOverride& entry = overrides_.front();
    if (entry.kind == WatermarkOverride::Kind::kRaiseClock) {
      const int64_t max_tick = INT64_MAX / options_.tick_interval_ms;
      time_ms_ = std::max(time_ms_, std::clamp(GetTick(entry.step), -max_tick, max_tick) * options_.tick_interval_ms);
    } else if (entry.kind == WatermarkOverride::Kind::kIgnoreTimestamps) {
      ignored_end_offset_ = std::max(ignored_end_offset_, GetOffset(entry.position) + entry.offset_count);
    } else if (entry.kind == WatermarkOverride::Kind::kShiftTimestamps) {
      shift_ms_ = entry.shift_ms;
    }
  }
  if (record.offset >= ignored_end_offset_ && record.timestamp > kMinClock) {
    time_ms_ = std::max(time_ms_, std::min(record.timestamp, kMaxClock - shift_ms_) + shift_ms_);
  }
  const int64_t tick = FloorDivide(time_ms_, options_.tick_interval_ms);
  if (std::exchange(tick_, tick) != tick) tick_start_offset_ = record.offset;
  return MakeStep(tick, (record.offset - tick_start_offset_) / options_.step_offset_count);
}

}  // namespace lockstep
