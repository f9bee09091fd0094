#include "cluster/peer_links.h"

#include "cluster/node_context.h"

namespace lockstep {
namespace {

constexpr int kIdleTimeoutTicks = CountTicks(10'000);

}  // namespace

Endpoint GetEndpoint(const proto::Member& member) { return {member.node_id(), member.address()}; }

PeerLinks::Link& PeerLinks::UseLink(const Endpoint& peer) {
  const auto [entry, is_new] = links_.try_emplace(peer.node_id);
  if (is_new) entry->second.peer = peer;
  entry->second.idle_tick_count = 0;
  return entry->second;
}

void PeerLinks::SendControl(const Endpoint& peer, const proto::ControlMessage& message) {
  SendBytes(peer, kControlChannel, message.SerializeAsString());
}

void PeerLinks::SendBytes(const Endpoint& peer, uint64_t channel, std::string bytes) {
  UseLink(peer);
  transport_.Send(peer, channel, std::move(bytes));
}

void PeerLinks::SendPing(const Endpoint& peer) {
  proto::ControlMessage message;
  message.mutable_ping();
  SendControl(peer, message);
}

void PeerLinks::Watch(const Endpoint& peer) { UseLink(peer).is_watched = true; }

void PeerLinks::UnwatchAll() {
  for (auto& [node_id, link] : links_) link.is_watched = false;
}

bool PeerLinks::IsWatched(uint64_t node_id) const {
  const auto link = links_.find(node_id);
  return link != links_.end() && link->second.is_watched;
}

void PeerLinks::HandlePong(uint64_t node_id) {
  const auto link = links_.find(node_id);
  if (link != links_.end()) link->second.missed_pong_count = 0;
}

bool PeerLinks::IsSilent(uint64_t node_id) const {
  const auto link = links_.find(node_id);
  return link == links_.end() || link->second.missed_pong_count >= kPeerSilenceTicks;
}

std::vector<uint64_t> PeerLinks::HandleTick() {
  std::vector<uint64_t> timed_out_ids;
  std::vector<uint64_t> idle_ids;
  for (auto& [node_id, link] : links_) {
    if (!link.is_watched) {
      link.missed_pong_count = 0;
      if (++link.idle_tick_count > kIdleTimeoutTicks) idle_ids.push_back(node_id);
    } else if (++link.missed_pong_count > kPeerTimeoutTicks) {
      timed_out_ids.push_back(node_id);
    } else {
      SendPing(link.peer);
    }
  }
  for (const uint64_t node_id : idle_ids) Disconnect(node_id);
  return timed_out_ids;
}

void PeerLinks::Disconnect(uint64_t node_id) {
  links_.erase(node_id);
  transport_.Disconnect(node_id);
}

}  // namespace lockstep
