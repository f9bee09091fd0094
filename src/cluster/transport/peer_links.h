#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/control.pb.h"
#include "cluster/node_context.h"
#include "cluster/transport/transport.h"

namespace lockstep {

Endpoint GetEndpoint(const proto::Member& member);

// A node's outgoing links. It pings the watched ones, and closes those that are no longer used. Use it on the executor.
class PeerLinks {
 public:
  explicit PeerLinks(Transport& transport) : transport_(transport) {}

  void SendControl(const Endpoint& peer, const proto::ControlMessage& message);
  void SendBytes(const Endpoint& peer, uint64_t channel, std::string bytes);
  // Only a ping with a `send_time` measures the round trip.
  void SendPing(const Endpoint& peer, std::optional<Duration> send_time = std::nullopt);

  // A peer that is watched again before the next tick keeps its count of missed pongs.
  // A neighbour in the control tree is pinged often, which reveals a failed node. The other peers take turns,
  // because their pings only have to reveal a failed link.
  void Watch(const Endpoint& peer, bool is_neighbour);
  void UnwatchAll();
  bool IsWatched(uint64_t node_id) const;

  // Adapts the timeouts to a new view. In a very large cluster they also grow with the number of recent views, because
  // a restart is itself a load under which peers respond late.
  void BeginView(int node_count);

  // `is_in_view` says whether the peer has the same view as this node.
  void HandlePong(uint64_t node_id, bool is_in_view);

  // `peer_delay` is the peer's own GetDelay.
  void RecordRoundTrip(uint64_t node_id, Duration round_trip_time, Duration peer_delay);

  // The round-trip time that two thirds of the watched links had or exceeded at the last tick; 0 if it has fewer than
  // two.
  Duration GetDelay() const { return delay_; }

  // Whether the links of this node are delayed, and the other links of its peers are not. A timeout is then more likely
  // the fault of this node than of the peer.
  bool IsCongested() const { return is_congested_; }

  // Whether the peer has missed several pongs, although perhaps not enough for a timeout.
  bool IsSilent(uint64_t node_id) const;

  // Returns the watched peers that have timed out.
  std::vector<uint64_t> HandleTick(Duration now);

  void Disconnect(uint64_t node_id);

 private:
  struct Link {
    Endpoint peer;
    bool is_watched = false;
    bool is_neighbour = false;
    bool has_responded = false;
    int missed_pong_count = 0;  // Ticks since the first ping without a pong from within the view.
    int silent_tick_count = 0;  // Likewise, without any pong.
    int idle_tick_count = 0;
    Duration round_trip_time{};
    Duration peer_delay{};
  };

  Link& UseLink(const Endpoint& peer);
  int GetTimeoutTicks(const Link& link) const;
  void UpdateDelay();

  Transport& transport_;
  std::map<uint64_t, Link> links_;  // By node id.
  Duration delay_{};
  bool has_many_links_ = false;  // The cluster as a whole.
  bool is_congested_ = false;
  int timeout_factor_ = 1;
  int recent_view_count_ = 0;
  uint64_t tick_count_ = 0;
  uint64_t control_byte_count_ = 0;
  uint64_t frame_byte_count_ = 0;
};

}  // namespace lockstep
