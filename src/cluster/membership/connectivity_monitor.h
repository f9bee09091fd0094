#pragma once

#include <memory>

#include "cluster/jobs/attempt_table.h"
#include "cluster/membership/standby.h"
#include "cluster/transport/peer_links.h"

namespace lockstep {

// Puts the node into standby if it cannot reach a server of a source or sink, and another member can. An outage of the
// server itself moves nothing. Use it on the executor.
class ConnectivityMonitor {
 public:
  ConnectivityMonitor(NodeContext& context, const AttemptTable& attempts, PeerLinks& links, Standby& standby)
      : context_(context), attempts_(attempts), links_(links), standby_(standby), scope_(context.executor) {}

  void HandleTick(const proto::View& view);

  // Takes `probe_server` and `server_reached`.
  void HandleMessage(const Endpoint& sender, const proto::ControlMessage& message);

 private:
  void RequestIndirectProbe(const proto::View& view, const proto::ServerProbe& probe);
  void HandleProbeRequest(const Endpoint& sender, const proto::ControlMessage& request);
  void ConfirmLoss(const proto::ServerProbe& probe);
  std::shared_ptr<const ServerMonitor> FindMonitor(const proto::ServerProbe& probe) const;

  NodeContext& context_;
  const AttemptTable& attempts_;
  PeerLinks& links_;
  Standby& standby_;
  int pause_tick_count_ = 0;
  TaskScope scope_;
};

}  // namespace lockstep
