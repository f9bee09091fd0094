#include "runtime/input/clock_history.h"

#include <algorithm>

namespace lockstep {

void ClockHistory::RecordClock(Duration time, int64_t clock) {
  if (clock <= GetClockAt(time)) return;
  auto later = std::next(clocks_.insert_or_assign(time, clock).first);
  while (later != clocks_.end() && later->second <= clock) later = clocks_.erase(later);
}

int64_t ClockHistory::GetClockAt(Duration time) const {
  const auto later = clocks_.upper_bound(time);
  return later == clocks_.begin() ? TableClocks::kNoClock : std::prev(later)->second;
}

TableClocks ClockHistory::GetClocks(Duration settled_time, Duration oldest_time) {
  TableClocks result;
  result.latest = GetClockAt(Duration::max());
  Duration time = settled_time;
  for (int64_t& clock : result.settled) {
    clock = GetClockAt(time);
    time -= TableClocks::kSampleInterval;
  }
  result.oldest = GetClockAt(oldest_time);
  DiscardClocksBefore(std::min(time, oldest_time));
  return result;
}

void ClockHistory::DiscardClocksBefore(Duration time) {
  while (clocks_.size() > 1 && std::next(clocks_.begin())->first <= time) clocks_.erase(clocks_.begin());
}

}  // namespace lockstep
