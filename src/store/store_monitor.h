#pragma once

#include <memory>
#include <vector>

#include "common/server_monitor.h"
#include "store/object_store.h"

namespace lockstep {

// Observes the calls to each server of a sharded store. The port of an Address is the server's position in the list of
// endpoints, from 1, since nodes may know a server under different names.
class StoreMonitor final : public ServerMonitor {
 public:
  // Replaces each of `servers` with a store whose calls the monitor observes.
  explicit StoreMonitor(std::vector<std::shared_ptr<ObjectStore>>& servers);

  // Ignores the first server, which the appends and probes of the log cover.
  std::optional<Address> FindSilentServer(std::chrono::milliseconds min_duration) const override;

  // Only calls that start during the probe count, since a slow server also responds to earlier ones.
  bool ProbeServer(const Address& address, std::chrono::milliseconds timeout) const override;

  // Whether each of several consecutive requests gets its own response in time.
  bool IsServerReliable(const Address& address, std::chrono::milliseconds timeout) const override;

 private:
  class MonitoredServer;

  std::vector<std::shared_ptr<MonitoredServer>> servers_;
};

}  // namespace lockstep
