#pragma once

#include <absl/container/btree_map.h>

#include "common/environment.h"
#include "runtime/epoch_messages.h"

namespace lockstep {

// The greatest clock of one table's records on one node, as a function of the time by which they were readable.
class ClockHistory {
 public:
  // Calls can come in any order of `time`.
  void RecordClock(Duration time, int64_t clock);

  // `settled_time` is the present minus the table's maximum append delay, and `oldest_time` is that of
  // TableClocks::oldest. Neither decreases.
  TableClocks GetClocks(Duration settled_time, Duration oldest_time);

  int64_t GetClockAt(Duration time) const;
  void DiscardClocksBefore(Duration time);

 private:
  absl::btree_map<Duration, int64_t> clocks_;  // The values ascend too.
};

}  // namespace lockstep
