#include "runtime/execution/channel_credit.h"

#include <algorithm>
#include <utility>

namespace lockstep {
namespace {

constexpr size_t kRequestsPerCredit = 4;
// Doubling from the minimum would take several round trips, which are seconds on a large cluster.
constexpr size_t kInitialCreditFactor = 8;

}  // namespace

ChannelCredit::ChannelCredit(const FlowLimits& limits)
    : limits_(limits),
      credit_bytes_(std::min(kInitialCreditFactor * limits.min_channel_bytes, limits.max_channel_bytes)) {}

bool ChannelCredit::ChargeFrame(size_t byte_count, uint64_t started_epoch_count, Duration now) {
  unrequested_bytes_ += byte_count;
  if (unrequested_bytes_ < credit_bytes_ / kRequestsPerCredit) return false;
  requested_bytes_ += unrequested_bytes_;
  requests_.push_back({started_epoch_count, std::exchange(unrequested_bytes_, 0), now});
  return true;
}

void ChannelCredit::Acknowledge(uint64_t finished_epoch_count, Duration now) {
  // Credit that is not in use has not been tested, and so does not grow.
  const bool is_in_use = requested_bytes_ >= credit_bytes_ / 2;
  for (; !requests_.empty() && requests_.front().epoch_count <= finished_epoch_count; requests_.pop_front()) {
    const Request& request = requests_.front();
    if (now - request.time > limits_.channel_latency) {
      credit_bytes_ -= std::min(credit_bytes_, request.byte_count) / 2;
    } else if (is_in_use) {
      credit_bytes_ += request.byte_count;
    }
    requested_bytes_ -= request.byte_count;
  }
  credit_bytes_ = std::clamp(credit_bytes_, limits_.min_channel_bytes, limits_.max_channel_bytes);
}

bool ChannelCredit::IsExhausted(uint64_t started_epoch_count) const {
  return requested_bytes_ > credit_bytes_ &&
         started_epoch_count + 1 >= requests_.front().epoch_count + FlowLimits::kMinEpochCount;
}

}  // namespace lockstep
