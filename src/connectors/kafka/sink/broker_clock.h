#pragma once

#include <chrono>
#include <cstdint>
#include <mutex>
#include <optional>

namespace lockstep {

// The wall clock of a sink's brokers, by which they validate timestamps and expire records. Thread-safe.
class BrokerClock {
 public:
  using TimePoint = std::chrono::steady_clock::time_point;

  // Takes a time that a broker has read between `request_time` and now. With -1, the node's clock stands in.
  void RecordTime(int64_t time_ms, TimePoint request_time);

  bool HasSample() const;
  bool HasRecentSample() const;

  // Returns the node's time in milliseconds since 1970, clamped to the interval in which the brokers' time must lie.
  int64_t GetTimeMs() const;

 private:
  struct Sample {
    int64_t time_ms = -1;
    TimePoint request_time;
    TimePoint response_time;
  };

  mutable std::mutex mutex_;
  std::optional<Sample> sample_;  // Guarded by `mutex_`.
};

}  // namespace lockstep
