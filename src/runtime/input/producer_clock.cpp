#include "runtime/input/producer_clock.h"

#include <algorithm>

namespace lockstep {

int64_t ProducerClock::RecordChunk(const DecodedChunk& chunk, int64_t timestamp, const WatermarkOptions& options) {
  const ChunkArrival& arrival = chunk.arrival;
  int64_t newest_timestamp = kMinClock;
  for (const RecordSegment& segment : chunk.segments) {
    if (segment.max_timestamp <= arrival.wall_time_ms)
      newest_timestamp = std::max(newest_timestamp, segment.max_timestamp);
  }
  // No producer holds a record for so long, so these timestamps are not send times.
  if (newest_timestamp == kMinClock || arrival.wall_time_ms - newest_timestamp > options.producer_retry_timeout_ms) {
    return kMinClock;
  }

  const int64_t arrival_ms = arrival.time / std::chrono::milliseconds(1);
  const int64_t offset_ms = newest_timestamp - arrival_ms;
  // A lag that outlasts that timeout is a change of the clock.
  if (delay_start_ms_ && arrival_ms - *delay_start_ms_ > options.producer_retry_timeout_ms) offset_ms_.reset();
  offset_ms_ = std::max(offset_ms_.value_or(offset_ms), offset_ms);
  if (*offset_ms_ - offset_ms <= options.max_append_delay_ms) {
    delay_start_ms_.reset();
  } else if (!delay_start_ms_) {
    delay_start_ms_ = arrival_ms;
  }

  if (!arrival.caught_up_time) return kMinClock;
  const int64_t caught_up_timestamp = *arrival.caught_up_time / std::chrono::milliseconds(1) + *offset_ms_;
  if (caught_up_timestamp <= timestamp + options.max_append_delay_ms) return kMinClock;
  return arrival.is_backlog ? caught_up_timestamp : std::max(caught_up_timestamp, newest_timestamp);
}

}  // namespace lockstep
