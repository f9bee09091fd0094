#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/control.pb.h"
#include "cluster/transport.h"

namespace lockstep {

Endpoint GetEndpoint(const proto::Member& member);

// A node's outgoing links. It pings the watched ones, and closes those that are no longer used. Use it on the executor.
class PeerLinks {
 public:
  explicit PeerLinks(Transport& transport) : transport_(transport) {}

  void SendControl(const Endpoint& peer, const proto::ControlMessage& message);
  void SendBytes(const Endpoint& peer, uint64_t channel, std::string bytes);
  void SendPing(const Endpoint& peer);

  // A peer that is watched again before the next tick keeps its count of missed pongs.
  void Watch(const Endpoint& peer);
  void UnwatchAll();
  bool IsWatched(uint64_t node_id) const;

  void HandlePong(uint64_t node_id);

  // Whether the peer has missed several pongs, although perhaps not enough for a timeout.
  bool IsSilent(uint64_t node_id) const;

  // Returns the watched peers that have timed out.
  std::vector<uint64_t> HandleTick();

  void Disconnect(uint64_t node_id);

 private:
  struct Link {
    Endpoint peer;
    bool is_watched = false;
    int missed_pong_count = 0;
    int idle_tick_count = 0;
  };

  Link& UseLink(const Endpoint& peer);

  Transport& transport_;
  std::map<uint64_t, Link> links_;  // By node id.
};

}  // namespace lockstep
