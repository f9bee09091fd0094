#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "runtime/epoch_messages.h"
#include "runtime/execution/dataflow_graph.h"

namespace lockstep {

// A channel carries the rows of one epoch and hop from one node to another, in any number of frames. The last frame
// closes it and carries the sender's progress.
struct DataFrame {
  // `bytes` is a FrameKind::kData frame. Throws JobError if it is malformed.
  static DataFrame Parse(std::string bytes, const DataflowGraph& graph, const Topology& topology);

  bool HasRows() const { return payload.size() > sizeof(FrameKind); }

  uint64_t epoch_number = 0;
  HopId hop;
  std::string payload;               // The kind, and then any number of encoded RoutedBatch objects.
  uint64_t channel_frame_count = 0;  // 0 except in the last frame, like `watermarks`.
  std::vector<int64_t> watermarks;   // An input watermark for each operator of the stage.
};

// One node's channels in one epoch. Not thread-safe.
class EpochExchange {
 public:
  using SendFunction = std::function<void(int target_node, std::string frame)>;

  // A payload of at least `min_frame_bytes` is sent at once. Smaller ones share the frame that closes their channel.
  EpochExchange(const Topology& topology, uint64_t epoch_number, size_t min_frame_bytes, SendFunction send_frame)
      : topology_(topology),
        epoch_number_(epoch_number),
        min_frame_bytes_(min_frame_bytes),
        send_frame_(std::move(send_frame)) {}

  void AddPayload(HopId hop, int target_node, std::string payload);
  void CloseOutputs(HopId hop, std::span<const int64_t> watermarks);
  bool AreOutputsClosed(HopId hop) const;

  // Call it once the rows of a received frame have been routed. Frames may be counted in any order.
  void CountFrame(HopId hop, uint64_t channel_frame_count);
  bool AreInputsComplete(HopId hop) const;

 private:
  struct OutputChannel {
    std::string payload;
    uint64_t frame_count = 0;
  };

  struct HopState {
    std::map<int, OutputChannel> outputs;  // By target node.
    bool are_outputs_closed = false;
    int closed_input_count = 0;
    uint64_t expected_frame_count = 0;  // Of the closed inputs.
    uint64_t received_frame_count = 0;
  };

  const Topology& topology_;
  const uint64_t epoch_number_;
  const size_t min_frame_bytes_;
  const SendFunction send_frame_;
  std::map<HopId, HopState> hops_;
};

}  // namespace lockstep
