#include "runtime/execution/epoch_exchange.h"

#include <utility>

namespace lockstep {
namespace {

// A data frame is its payload, its watermarks, and this.
struct FrameTrailer {
  uint64_t epoch_number = 0;
  HopId hop;
  uint64_t channel_frame_count = 0;
};

template <typename T>
T RemoveSuffix(std::string& frame) {
  if (frame.size() < sizeof(FrameKind) + sizeof(T)) {
    throw JobError("malformed data: a data frame has only {} bytes", frame.size());
  }
  const auto value = LoadUnaligned<T>(&frame[frame.size() - sizeof(T)]);
  frame.resize(frame.size() - sizeof(T));
  return value;
}

}  // namespace

DataFrame DataFrame::Parse(std::string bytes, const DataflowGraph& graph, const Topology& topology) {
  const auto [epoch_number, hop, channel_frame_count] = RemoveSuffix<FrameTrailer>(bytes);
  if (static_cast<size_t>(hop.stage) >= graph.stages().size() ||
      static_cast<size_t>(hop.hop_index) >= topology.hops.size()) {
    throw JobError("malformed data: a frame is for hop {} of stage {}", hop.hop_index, hop.stage);
  }
  std::vector<int64_t> watermarks(channel_frame_count != 0 ? graph.stages()[hop.stage].operator_indexes.size() : 0);
  for (size_t index = watermarks.size(); index-- > 0;) watermarks[index] = RemoveSuffix<int64_t>(bytes);
  return {epoch_number, hop, std::move(bytes), channel_frame_count, std::move(watermarks)};
}

void EpochExchange::AddPayload(HopId hop, int target_node, std::string payload) {
  HopState& state = hops_[hop];
  LOCKSTEP_CHECK(!state.are_outputs_closed, "epoch {} has rows for the closed hop {} of stage {}", epoch_number_,
                 hop.hop_index, hop.stage);
  OutputChannel& channel = state.outputs[target_node];
  if (payload.size() < min_frame_bytes_) {
    channel.payload.append(payload, channel.payload.empty() ? 0 : sizeof(FrameKind));
    return;
  }
  ByteWriter(payload).Write(FrameTrailer{epoch_number_, hop});
  ++channel.frame_count;
  send_frame_(target_node, std::move(payload));
}

void EpochExchange::CloseOutputs(HopId hop, std::span<const int64_t> watermarks) {
  HopState& state = hops_[hop];
  LOCKSTEP_CHECK(!state.are_outputs_closed, "epoch {} closes hop {} of stage {} twice", epoch_number_, hop.hop_index,
                 hop.stage);
  state.are_outputs_closed = true;
  for (const int target_node : topology_.hops[hop.hop_index].target_nodes) {
    if (target_node == topology_.node_index) continue;
    OutputChannel& channel = state.outputs[target_node];
    ByteWriter writer(channel.payload);
    if (channel.payload.empty()) writer.Write(FrameKind::kData);
    for (const int64_t watermark : watermarks) writer.Write(watermark);
    writer.Write(FrameTrailer{epoch_number_, hop, ++channel.frame_count});
    send_frame_(target_node, std::move(channel.payload));
  }
}

bool EpochExchange::AreOutputsClosed(HopId hop) const {
  const auto state = hops_.find(hop);
  return state != hops_.end() && state->second.are_outputs_closed;
}

void EpochExchange::CountFrame(HopId hop, uint64_t channel_frame_count) {
  HopState& state = hops_[hop];
  ++state.received_frame_count;
  state.expected_frame_count += channel_frame_count;
  state.closed_input_count += channel_frame_count != 0;
  if (state.closed_input_count > topology_.hops[hop.hop_index].sender_count) {
    throw JobError("malformed data: {} nodes have closed hop {} of stage {} in epoch {}", state.closed_input_count,
                   hop.hop_index, hop.stage, epoch_number_);
  }
}

bool EpochExchange::AreInputsComplete(HopId hop) const {
  const int sender_count = topology_.hops[hop.hop_index].sender_count;
  const auto state = hops_.find(hop);
  if (state == hops_.end()) return sender_count == 0;
  return state->second.closed_input_count == sender_count &&
         state->second.received_frame_count == state->second.expected_frame_count;
}

}  // namespace lockstep
