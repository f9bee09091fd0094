#pragma once

#include <chrono>
#include <optional>
#include <string>

namespace lockstep {

// Lets a node find out whether it alone has lost a server of a source, a sink or the store. Thread-safe.
class ServerMonitor {
 public:
  struct Address {
    std::string host;
    int port = 0;  // 0 if `host` is a directory.
  };

  virtual ~ServerMonitor() = default;

  // Returns a server that this process keeps asking, and that has not answered for `min_duration`. Does not block.
  virtual std::optional<Address> FindSilentServer(std::chrono::milliseconds min_duration) const = 0;

  // Whether the server is known to have answered a call. Does not block.
  virtual bool HasEverResponded(const Address& /*address*/) const { return false; }

  // Whether the server answers on a new connection, each step within `timeout`. Blocks.
  virtual bool ProbeServer(const Address& address, std::chrono::milliseconds timeout) const = 0;

  // As ProbeServer, but strict enough to show that another node's failed probe is that node's fault.
  virtual bool IsServerReliable(const Address& address, std::chrono::milliseconds timeout) const {
    return ProbeServer(address, timeout);
  }
};

}  // namespace lockstep
