#pragma once

#include <optional>

#include "connectors/source.h"

namespace lockstep {

// A period in which a record may have existed without being readable.
struct ReadDelay {
  Duration start_time{};
  Duration end_time{};
};

// Measures how long an outage has kept the next record of a live partition unreadable. A backlog
// has no such delay, and nor has a node that was itself paused. Not thread-safe.
class ReadDelayTimer {
 public:
  // Call these two in the order of the reads. The second returns the delay
  // of the chunk's first record, which is empty if it has none. An outage ends `readable_age` before
  // `now`, so that the time which this node took to find the new leader and to read does not count.
  void RecordEmptyRead(ReadStatus status, bool is_at_readable_end, int64_t unread_record_count, Duration now);
  ReadDelay RecordChunk(bool has_records, Duration readable_age, Duration now);

  // Call it regularly while the result of the last read still holds.
  void RecordWait(Duration now);

 private:
  void FinishWait(Duration now);

  std::optional<Duration> wait_start_time_;  // Since then, the partition has had neither a record nor a confirmation.
  Duration last_wait_time_{};
  Duration observed_wait_{};
  Duration outage_start_time_{};
  Duration retry_deadline_ = Duration::min();  // Until then, the next record may have been sent during that outage.
};

}  // namespace lockstep
