#include "cluster/peer_links.h"

#include <spdlog/spdlog.h>

namespace lockstep {
namespace {

constexpr int kIdleTimeoutTicks = CountTicks(10'000);
constexpr size_t kMaxPingsPerTick = 4;  // Besides those to neighbours and to peers that owe a pong.
constexpr uint64_t kTrafficLogPeriodTicks = std::chrono::seconds(10) / kTickInterval;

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
  (channel == kControlChannel ? control_byte_count_ : frame_byte_count_) += bytes.size();
  transport_.Send(peer, channel, std::move(bytes));
}

void PeerLinks::SendPing(const Endpoint& peer) {
  proto::ControlMessage message;
  message.mutable_ping();
  SendControl(peer, message);
}

void PeerLinks::Watch(const Endpoint& peer, bool is_neighbour) {
  Link& link = UseLink(peer);
  link.is_watched = true;
  link.is_neighbour |= is_neighbour;
}

// Only neighbours have to notice a failed node, and a new link waits for a handshake while all nodes open theirs.
int PeerLinks::GetTimeoutTicks(const Link& link) const {
  return kPeerTimeoutTicks * timeout_factor_ * (link.is_neighbour ? 1 : timeout_factor_) *
         (link.has_responded ? 1 : timeout_factor_);
}

void PeerLinks::UnwatchAll() {
  for (auto& [node_id, link] : links_) link.is_watched = link.is_neighbour = false;
}

bool PeerLinks::IsWatched(uint64_t node_id) const {
  const auto link = links_.find(node_id);
  return link != links_.end() && link->second.is_watched;
}

void PeerLinks::HandlePong(uint64_t node_id) {
  const auto link = links_.find(node_id);
  if (link == links_.end()) return;
  link->second.missed_pong_count = 0;
  link->second.has_responded = true;
}

bool PeerLinks::IsSilent(uint64_t node_id) const {
  const auto link = links_.find(node_id);
  return link == links_.end() || link->second.missed_pong_count >= kPeerSilenceTicks * timeout_factor_;
}

std::vector<uint64_t> PeerLinks::HandleTick() {
  std::vector<uint64_t> timed_out_ids;
  std::vector<uint64_t> idle_ids;
  if (++tick_count_ % kTrafficLogPeriodTicks == 0) {
    spdlog::debug("sent {} control bytes and {} frame bytes so far", control_byte_count_, frame_byte_count_);
  }
  const size_t ping_period = (links_.size() + kMaxPingsPerTick - 1) / kMaxPingsPerTick;
  uint64_t turn = tick_count_;
  for (auto& [node_id, link] : links_) {
    const bool has_turn = turn++ % ping_period == 0;
    if (!link.is_watched) {
      link.missed_pong_count = 0;
      if (++link.idle_tick_count > kIdleTimeoutTicks) idle_ids.push_back(node_id);
    } else if (has_turn || link.is_neighbour || link.missed_pong_count > 0) {
      ++link.missed_pong_count > GetTimeoutTicks(link) ? timed_out_ids.push_back(node_id) : SendPing(link.peer);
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
