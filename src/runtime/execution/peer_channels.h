#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "runtime/execution/channel_credit.h"

namespace lockstep {

// Says that a channel has carried all rows of one epoch for one operator.
struct ChannelProgress {
  uint64_t epoch_number = 0;
  int operator_index = 0;
  int64_t watermark = 0;  // Of the operator's input, after those rows.

  bool operator==(const ChannelProgress& other) const = default;
};

struct DataFrame {
  std::string payload;                    // FrameKind::kData, and then any number of encoded RoutedBatch objects.
  std::vector<ChannelProgress> progress;  // It takes effect after the payload.
};

// One node's channels to and from its peers in the exchange. A channel carries rows and progress in order, for any
// operators and epochs, and has a credit in bytes. Not thread-safe.
class PeerChannels {
 public:
  using SendFunction = std::function<void(int target_node, std::string frame)>;

  PeerChannels(const Topology& topology, const FlowLimits& limits, size_t min_frame_bytes, SendFunction send_frame);

  void AddPayload(int target_node, std::string payload);
  void AddProgress(size_t hop_index, const ChannelProgress& progress);  // To every channel of the hop.

  // Packets cost more than bytes, so a channel with less than `min_frame_bytes` waits for this call.
  void RequestFlush(size_t hop_index);

  // Sends the frames and acknowledgments that are due.
  void SendFrames(uint64_t started_epoch_count, uint64_t finished_epoch_count, Duration now);

  // For FrameKind::kData and kAcknowledgment. Both throw JobError for malformed bytes.
  DataFrame ReceiveData(int sender_node, std::string frame);
  void ReceiveAcknowledgment(int sender_node, ByteReader& reader, Duration now);

  bool HasCredit(uint64_t started_epoch_count) const;

 private:
  struct OutputChannel {
    ChannelCredit credit;
    std::vector<std::string> payloads;
    size_t payload_bytes = 0;
    std::string progress;
  };

  void FlushChannel(int target_node, uint64_t started_epoch_count, Duration now);

  const Topology& topology_;
  const size_t min_frame_bytes_;
  const SendFunction send_frame_;
  std::map<int, OutputChannel> outputs_;  // By target node.
  std::set<int> due_target_nodes_;
  std::set<std::pair<uint64_t, int>> acknowledgment_requests_;  // The epoch count and the sender of each.
};

}  // namespace lockstep
