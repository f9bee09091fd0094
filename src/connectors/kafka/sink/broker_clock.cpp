#include "connectors/kafka/sink/broker_clock.h"

#include <algorithm>

#include "connectors/kafka/sink/produce.h"

namespace lockstep {

void BrokerClock::RecordTime(int64_t time_ms, TimePoint request_time) {
  const std::scoped_lock lock(mutex_);
  sample_ = {time_ms, request_time, TimePoint::clock::now()};
}

bool BrokerClock::HasRecentSample() const {
  constexpr std::chrono::minutes kMaxSampleAge{10};
  const std::scoped_lock lock(mutex_);
  return sample_ && TimePoint::clock::now() < sample_->response_time + kMaxSampleAge;
}

bool BrokerClock::HasSample() const {
  const std::scoped_lock lock(mutex_);
  return sample_.has_value();
}

int64_t BrokerClock::GetTimeMs() const {
  using std::chrono::milliseconds;
  const std::scoped_lock lock(mutex_);
  const int64_t node_time_ms = GetKafkaTimestampNow();
  if (!sample_ || sample_->time_ms < 0) return node_time_ms;
  const TimePoint now = TimePoint::clock::now();
  return std::clamp(node_time_ms, sample_->time_ms + floor<milliseconds>(now - sample_->response_time).count(),
                    sample_->time_ms + ceil<milliseconds>(now - sample_->request_time).count());
}

}  // namespace lockstep
