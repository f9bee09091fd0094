#pragma once

#include <cstdint>
#include <deque>

#include "runtime/execution/flow_limits.h"

namespace lockstep {

// The sender's account of the bytes on one channel that the receiver has not consumed. The credit grows while they are
// consumed in time and shrinks otherwise, so a slow link or node has a short queue. Frames never wait for credit,
// because a started epoch must be able to finish; only the next epoch does. Not thread-safe.
class ChannelCredit {
 public:
  // `limits` must outlive it, and may change.
  explicit ChannelCredit(const FlowLimits& limits);

  // Charges a frame with rows of the first `started_epoch_count` epochs. Returns whether it must request an
  // acknowledgment of those epochs.
  bool ChargeFrame(size_t byte_count, uint64_t started_epoch_count, Duration now);
  void Acknowledge(uint64_t finished_epoch_count, Duration now);

  // If true, an acknowledgment is pending.
  bool IsExhausted(uint64_t started_epoch_count) const;

 private:
  struct Request {
    uint64_t epoch_count = 0;
    size_t byte_count = 0;
    Duration time{};
  };

  const FlowLimits& limits_;
  size_t credit_bytes_;
  std::deque<Request> requests_;
  size_t requested_bytes_ = 0;  // The sum over `requests_`.
  size_t unrequested_bytes_ = 0;
};

}  // namespace lockstep
