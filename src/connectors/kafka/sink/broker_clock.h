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

  // Takes the response, which has just arrived, to a write that began at `request_time`. `append_time_ms` is -1 if the
  // topic does not use LogAppendTime; the node's clock then stands in.
  void RecordAppendTime(int64_t append_time_ms, TimePoint request_time);

  // Stands in for the node's clock, until it is called with nothing, if the topic does not use LogAppendTime.
  void SetEstimatedTime(std::optional<int64_t> time_ms);

  bool HasSample() const;
  bool HasEstimate() const;

  // Returns the node's time in milliseconds since 1970, clamped to the interval in which the brokers' time must lie.
  int64_t GetTimeMs() const;

 private:
  struct Sample {
    int64_t append_time_ms = -1;
    TimePoint request_time;
    TimePoint response_time;
  };

  mutable std::mutex mutex_;
  std::optional<Sample> sample_;    // Guarded by `mutex_`.
  std::optional<Sample> estimate_;  // Guarded by `mutex_`.
};

}  // namespace lockstep
