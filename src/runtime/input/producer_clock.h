#pragma once

#include <optional>

#include "connectors/source.h"
#include "runtime/input/table_decoder.h"

namespace lockstep {

// Extrapolates the clock of a partition's producers from the timestamps that have arrived. That distinguishes a record
// that was delayed on its way to the broker from one whose producer's clock is slow. Not thread-safe.
class ProducerClock {
 public:
  // Takes each chunk, in order, with the `timestamp` of its first record. If that record is known to have exceeded the
  // maximum append delay, returns the producers' time at which it became readable, and otherwise kMinClock.
  int64_t RecordChunk(const DecodedChunk& chunk, int64_t timestamp, const WatermarkOptions& options);

 private:
  std::optional<int64_t> offset_ms_;       // The producers' clock is at least this far ahead of the monotonic one.
  std::optional<int64_t> delay_start_ms_;  // Every chunk since this monotonic time has been delayed.
};

}  // namespace lockstep
