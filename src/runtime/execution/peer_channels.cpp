#include "runtime/execution/peer_channels.h"

#include <algorithm>
#include <utility>

#include "runtime/epoch_messages.h"

namespace lockstep {
namespace {

// A data frame is its payload, its progress, and this.
struct FrameTrailer {
  uint64_t progress_size = 0;
  uint64_t requested_epoch_count = 0;  // The receiver acknowledges once it has finished this many. 0 for no request.
};

}  // namespace

PeerChannels::PeerChannels(const Topology& topology, const FlowLimits& limits, size_t min_frame_bytes,
                           SendFunction send_frame)
    : topology_(topology), min_frame_bytes_(min_frame_bytes), send_frame_(std::move(send_frame)) {
  for (const Topology::Hop& hop : topology.hops) {
    for (const int target_node : hop.peer_nodes) {
      if (target_node != topology.node_index) outputs_.emplace(target_node, OutputChannel{ChannelCredit(limits)});
    }
  }
}

void PeerChannels::AddPayload(int target_node, std::string payload) {
  OutputChannel& channel = outputs_.at(target_node);
  channel.payload_bytes += payload.size();
  if (payload.size() < min_frame_bytes_ && !channel.payloads.empty()) {
    channel.payloads.back().append(payload, sizeof(FrameKind));
  } else {
    channel.payloads.push_back(std::move(payload));
  }
  if (channel.payload_bytes >= min_frame_bytes_) due_target_nodes_.insert(target_node);
}

void PeerChannels::AddProgress(size_t hop_index, const ChannelProgress& progress) {
  std::string bytes;
  ByteWriter writer(bytes);
  writer.WriteVarint(progress.epoch_number);
  writer.WriteVarint(progress.operator_index);
  writer.Write(progress.watermark);
  for (const int target_node : topology_.hops[hop_index].peer_nodes) {
    if (target_node != topology_.node_index) outputs_.at(target_node).progress += bytes;
  }
}

void PeerChannels::RequestFlush(size_t hop_index) {
  for (const int target_node : topology_.hops[hop_index].peer_nodes) {
    if (target_node != topology_.node_index) due_target_nodes_.insert(target_node);
  }
}

void PeerChannels::SendFrames(uint64_t started_epoch_count, uint64_t finished_epoch_count, Duration now) {
  for (const int target_node : std::exchange(due_target_nodes_, {}))
    FlushChannel(target_node, started_epoch_count, now);
  while (!acknowledgment_requests_.empty() && acknowledgment_requests_.begin()->first <= finished_epoch_count) {
    std::string frame;
    ByteWriter writer(frame);
    writer.Write(FrameKind::kAcknowledgment);
    writer.WriteVarint(finished_epoch_count);
    send_frame_(acknowledgment_requests_.extract(acknowledgment_requests_.begin()).value().second, std::move(frame));
  }
}

void PeerChannels::FlushChannel(int target_node, uint64_t started_epoch_count, Duration now) {
  OutputChannel& channel = outputs_.at(target_node);
  if (channel.payloads.empty()) ByteWriter(channel.payloads.emplace_back()).Write(FrameKind::kData);
  for (std::string& frame : channel.payloads) {
    FrameTrailer trailer;
    if (&frame == &channel.payloads.back()) {
      frame += channel.progress;
      trailer.progress_size = channel.progress.size();
      if (channel.credit.ChargeFrame(channel.payload_bytes, started_epoch_count, now)) {
        trailer.requested_epoch_count = started_epoch_count;
      }
    }
    ByteWriter(frame).Write(trailer);
    send_frame_(target_node, std::move(frame));
  }
  channel.payloads.clear();
  channel.payload_bytes = 0;
  channel.progress.clear();
}

DataFrame PeerChannels::ReceiveData(int sender_node, std::string frame) {
  // Returns the offset of the last `size` bytes.
  const auto find_suffix = [&frame](size_t size) {
    if (size >= frame.size()) {
      throw JobError("malformed data: a data frame of {} bytes lacks a suffix of {}", frame.size(), size);
    }
    return frame.size() - size;
  };
  const auto trailer = LoadUnaligned<FrameTrailer>(&frame[find_suffix(sizeof(FrameTrailer))]);
  frame.resize(frame.size() - sizeof(FrameTrailer));
  if (trailer.requested_epoch_count != 0) acknowledgment_requests_.emplace(trailer.requested_epoch_count, sender_node);
  std::vector<ChannelProgress> progress;
  for (ByteReader reader(std::string_view(frame).substr(find_suffix(trailer.progress_size)));
       !reader.remaining().empty();) {
    progress.push_back({reader.ReadVarint(), static_cast<int>(reader.ReadVarint()), reader.Read<int64_t>()});
  }
  frame.resize(frame.size() - trailer.progress_size);
  return {std::move(frame), std::move(progress)};
}

void PeerChannels::ReceiveAcknowledgment(int sender_node, ByteReader& reader, Duration now) {
  const auto channel = outputs_.find(sender_node);
  if (channel == outputs_.end()) throw JobError("malformed data: node {} acknowledges without a channel", sender_node);
  channel->second.credit.Acknowledge(reader.ReadVarint(), now);
}

bool PeerChannels::HasCredit(uint64_t started_epoch_count) const {
  return std::ranges::none_of(outputs_,
                              [&](const auto& entry) { return entry.second.credit.IsExhausted(started_epoch_count); });
}

}  // namespace lockstep
