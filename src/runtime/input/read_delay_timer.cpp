#include "runtime/input/read_delay_timer.h"

#include <algorithm>
#include <utility>

namespace lockstep {
namespace {

// A longer interval between two observations may be a pause of this node.
constexpr Duration kMaxObservationInterval = kMinOutageDuration / 2;
constexpr size_t kMaxEndOffsetCount = 64;

}  // namespace

void ReadDelayTimer::RecordEmptyRead(ReadStatus status, bool is_at_readable_end, int64_t unread_record_count,
                                     Duration now) {
  const bool is_blocked = status == ReadStatus::kPending && is_at_readable_end;
  if (is_blocked && unread_record_count == 0) {
    if (!wait_start_time_) wait_start_time_ = last_wait_time_ = now;
    return;
  }
  if (status != ReadStatus::kPending) {
    FinishWait(now);
    transaction_time_.reset();
  } else if (is_blocked && unread_record_count > 0) {
    RecordEndOffset(unread_record_count, now);
    if (!transaction_time_) transaction_time_ = now;
  }
}

ReadDelay ReadDelayTimer::RecordChunk(std::optional<int64_t> first_offset, int64_t next_offset,
                                      int64_t unread_record_count, Duration readable_age, Duration now) {
  FinishWait(now);
  ReadDelay delay{now, now};
  if (first_offset) {
    if (now <= std::exchange(retry_deadline_, Duration::min()))
      delay = {outage_start_time_, std::max(outage_start_time_, now - readable_age)};
    if (const std::optional<Duration> transaction_time = std::exchange(transaction_time_, std::nullopt)) {
      // Among overlapping transactions, a record waits for several of them.
      const auto end = std::ranges::upper_bound(end_offsets_, *first_offset, {}, &EndOffset::offset);
      if (end != end_offsets_.end()) delay = {std::min(delay.start_time, end->time), now};
      if (!next_offset_) delay = {std::min(delay.start_time, *transaction_time), now};
    }
  }
  next_offset_ = next_offset;
  end_offsets_.erase(end_offsets_.begin(), std::ranges::upper_bound(end_offsets_, next_offset, {}, &EndOffset::offset));
  RecordEndOffset(unread_record_count, now);
  return delay;
}

void ReadDelayTimer::RecordWait(Duration now) {
  if (wait_start_time_) observed_wait_ += std::min(now - std::exchange(last_wait_time_, now), kMaxObservationInterval);
}

void ReadDelayTimer::RecordEndOffset(int64_t unread_record_count, Duration now) {
  if (!next_offset_ || unread_record_count <= 0) return;
  const int64_t offset = *next_offset_ + unread_record_count;
  if (!end_offsets_.empty() && offset <= end_offsets_.back().offset) return;
  if (end_offsets_.size() == kMaxEndOffsetCount) end_offsets_.pop_back();
  end_offsets_.push_back({offset, now});
}

void ReadDelayTimer::FinishWait(Duration now) {
  const std::optional<Duration> start_time = std::exchange(wait_start_time_, std::nullopt);
  if (std::exchange(observed_wait_, {}) < kMinOutageDuration) return;
  // The last confirmation remained valid for a while.
  if (now > retry_deadline_) outage_start_time_ = *start_time - kMaxCaughtUpAge;
  retry_deadline_ = now + kRetryDelayFactor * (now - outage_start_time_);
}

}  // namespace lockstep
