#include "runtime/input/read_delay_timer.h"

#include <algorithm>
#include <utility>

namespace lockstep {
namespace {

// A longer interval between two observations may be a pause of this node.
constexpr Duration kMaxObservationInterval = kMinOutageDuration / 2;

}  // namespace

void ReadDelayTimer::RecordEmptyRead(ReadStatus status, bool is_at_readable_end, int64_t unread_record_count,
                                     Duration now) {
  if (status != ReadStatus::kPending) return FinishWait(now);
  if (is_at_readable_end && unread_record_count == 0 && !wait_start_time_) wait_start_time_ = last_wait_time_ = now;
}

ReadDelay ReadDelayTimer::RecordChunk(bool has_records, Duration readable_age, Duration now) {
  FinishWait(now);
  if (!has_records || now > std::exchange(retry_deadline_, Duration::min())) return {now, now};
  return {outage_start_time_, std::max(outage_start_time_, now - readable_age)};
}

void ReadDelayTimer::RecordWait(Duration now) {
  if (wait_start_time_) observed_wait_ += std::min(now - std::exchange(last_wait_time_, now), kMaxObservationInterval);
}

void ReadDelayTimer::FinishWait(Duration now) {
  const std::optional<Duration> start_time = std::exchange(wait_start_time_, std::nullopt);
  if (std::exchange(observed_wait_, {}) < kMinOutageDuration) return;
  // The last confirmation remained valid for a while.
  if (now > retry_deadline_) outage_start_time_ = *start_time - kMaxCaughtUpAge;
  retry_deadline_ = now + kRetryDelayFactor * (now - outage_start_time_);
}

}  // namespace lockstep
