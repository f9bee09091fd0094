#include "connectors/kafka/sink/broker_clock.h"

#include <algorithm>

#include "connectors/kafka/sink/produce.h"

namespace lockstep {

void BrokerClock::RecordAppendTime(int64_t append_time_ms, TimePoint request_time) {
  const std::scoped_lock lock(mutex_);
  sample_ = {append_time_ms, request_time, TimePoint::clock::now()};
}

void BrokerClock::SetEstimatedTime(std::optional<int64_t> time_ms) {
  const std::scoped_lock lock(mutex_);
  const TimePoint now = TimePoint::clock::now();
  estimate_ = time_ms ? std::optional(Sample{*time_ms, now, now}) : std::nullopt;
}

bool BrokerClock::HasEstimate() const {
  const std::scoped_lock lock(mutex_);
  return estimate_.has_value();
}

bool BrokerClock::HasSample() const {
  const std::scoped_lock lock(mutex_);
  return sample_.has_value();
}

int64_t BrokerClock::GetTimeMs() const {
  using std::chrono::milliseconds;
  const std::scoped_lock lock(mutex_);
  const int64_t node_time_ms = GetKafkaTimestampNow();
  const std::optional<Sample>& sample = sample_ && sample_->append_time_ms >= 0 ? sample_ : estimate_;
  if (!sample) return node_time_ms;
  const TimePoint now = TimePoint::clock::now();
  return std::clamp(node_time_ms, sample->append_time_ms + floor<milliseconds>(now - sample->response_time).count(),
                    sample->append_time_ms + ceil<milliseconds>(now - sample->request_time).count());
}

}  // namespace lockstep
