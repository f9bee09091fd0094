#include "cluster/transport/peer_links.h"

#include <spdlog/spdlog.h>

namespace lockstep {
namespace {

constexpr int kIdleTimeoutTicks = CountTicks(10'000);
constexpr int kMaxRecentViewCount = 6;
constexpr int kViewExpiryTicks = CountTicks(20'000);
// Pings wait behind frames. Among the hundreds of links of a busy cluster, some link is late every few seconds
// (journal/separate-machines.md).
constexpr int kMinManyLinksNodeCount = 9;
constexpr int kDataLinkFactor = 3;
constexpr size_t kMaxPingsPerTick = 4;  // Besides those to neighbours.
constexpr Duration kMinCongestionDelay = std::chrono::milliseconds(150);
constexpr int kMinCongestionFactor = 4;  // Relative to the median delay of the peers.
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

void PeerLinks::SendPing(const Endpoint& peer, std::optional<Duration> send_time) {
  proto::ControlMessage message;
  proto::Ping& ping = *message.mutable_ping();
  if (send_time) ping.set_send_time_ns(send_time->count());
  SendControl(peer, message);
}

void PeerLinks::Watch(const Endpoint& peer, bool is_neighbour) {
  Link& link = UseLink(peer);
  link.is_watched = true;
  link.is_neighbour |= is_neighbour;
}

void PeerLinks::BeginView(int node_count) {
  timeout_factor_ = GetTimeoutFactor(node_count);
  has_many_links_ = node_count >= kMinManyLinksNodeCount;
  recent_view_count_ = std::min(recent_view_count_ + 1, kMaxRecentViewCount);
}

// Only neighbours have to notice a failed node, and a new link waits for a handshake while all nodes open theirs.
int PeerLinks::GetTimeoutTicks(const Link& link) const {
  if (timeout_factor_ == 1) return kPeerTimeoutTicks * (has_many_links_ && !link.is_neighbour ? kDataLinkFactor : 1);
  const int link_factor = link.is_neighbour && link.has_responded ? 1 : timeout_factor_;
  return kPeerTimeoutTicks * timeout_factor_ * link_factor * std::max(recent_view_count_, 1);
}

void PeerLinks::UnwatchAll() {
  for (auto& [node_id, link] : links_) {
    link.is_watched = link.is_neighbour = false;
    // A peer that responds gets the full timeout to enter the next view, however quickly views change.
    link.missed_pong_count = link.silent_tick_count;
  }
}

bool PeerLinks::IsWatched(uint64_t node_id) const {
  const auto link = links_.find(node_id);
  return link != links_.end() && link->second.is_watched;
}

void PeerLinks::HandlePong(uint64_t node_id, bool is_in_view) {
  const auto link = links_.find(node_id);
  if (link == links_.end()) return;
  link->second.silent_tick_count = 0;
  if (is_in_view) link->second.missed_pong_count = 0;
  link->second.has_responded = true;
}

void PeerLinks::RecordRoundTrip(uint64_t node_id, Duration round_trip_time, Duration peer_delay) {
  const auto link = links_.find(node_id);
  if (link == links_.end()) return;
  link->second.round_trip_time = round_trip_time;
  link->second.peer_delay = peer_delay;
}

void PeerLinks::UpdateDelay() {
  std::vector<Duration> delays;
  std::vector<Duration> peer_delays;
  for (const auto& [node_id, link] : links_) {
    if (!link.is_watched) continue;
    delays.push_back(std::max(link.round_trip_time, link.silent_tick_count * kTickInterval));
    peer_delays.push_back(link.peer_delay);
  }
  delay_ = {};
  is_congested_ = false;
  if (delays.empty()) return;
  std::ranges::sort(delays);
  std::ranges::sort(peer_delays);
  const Duration delay = delays[(delays.size() - 1) / 3];
  const Duration peer_delay = peer_delays[peer_delays.size() / 2];
  // The delay of one link can be attributed to an end only if that or the other end has further links.
  if (delays.size() > 1) delay_ = delay;
  is_congested_ = (delays.size() > 1 || peer_delay > Duration{}) &&
                  delay >= std::max(kMinCongestionDelay * timeout_factor_, kMinCongestionFactor * peer_delay);
}

bool PeerLinks::IsSilent(uint64_t node_id) const {
  const auto link = links_.find(node_id);
  return link == links_.end() || link->second.missed_pong_count >= kPeerSilenceTicks * timeout_factor_;
}

std::vector<uint64_t> PeerLinks::HandleTick(Duration now) {
  UpdateDelay();
  std::vector<uint64_t> timed_out_ids;
  std::vector<uint64_t> idle_ids;
  if (++tick_count_ % kTrafficLogPeriodTicks == 0) {
    spdlog::debug("sent {} control bytes and {} frame bytes so far", control_byte_count_, frame_byte_count_);
  }
  if (tick_count_ % kViewExpiryTicks == 0 && recent_view_count_ > 0) --recent_view_count_;
  const size_t ping_period = (links_.size() + kMaxPingsPerTick - 1) / kMaxPingsPerTick;
  uint64_t turn = tick_count_;
  for (auto& [node_id, link] : links_) {
    const bool has_turn = turn++ % (link.is_neighbour ? timeout_factor_ : ping_period) == 0;
    if (!link.is_watched) {
      link.missed_pong_count = link.silent_tick_count = 0;
      // Links must outlast a slow restart, which their handshakes would make slower still.
      if (++link.idle_tick_count > kIdleTimeoutTicks * timeout_factor_ * timeout_factor_) idle_ids.push_back(node_id);
    } else if (has_turn || link.missed_pong_count > 0) {
      // Repeating a ping that has no response yet would only add to an overload.
      const bool is_ping_due = has_turn || link.silent_tick_count == 0;
      ++link.silent_tick_count;
      if (++link.missed_pong_count > GetTimeoutTicks(link)) {
        timed_out_ids.push_back(node_id);
      } else if (is_ping_due) {
        SendPing(link.peer, now);
      }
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
