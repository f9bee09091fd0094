#pragma once

#include <array>
#include <deque>
#include <map>
#include <memory>
#include <string>

#include "cluster/transport/transport.h"
#include "simulation/scheduler.h"

namespace lockstep {

// Links between the processes on numbered machines, with the guarantees of TCP: a blocked link stalls and later
// continues, and a connection to a dead process fails unless the machine is gone too.
class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(Scheduler& scheduler);
  ~SimulatedNetwork();

  // The network owns the result.
  Transport& CreateTransport(SimulatedProcess& process, int machine_index);

  // With `is_silent` its peers get no reset, as when a machine loses power.
  void RemoveProcess(const SimulatedProcess& process, bool is_silent);

  // Calls nest.
  void Block(int source_machine, int destination_machine);
  void Unblock(int source_machine, int destination_machine);

  // Fails the connections from one machine to another, and loses their messages.
  void ResetConnections(int source_machine, int destination_machine);

  // The most links that one process has had open at once.
  size_t max_link_count() const { return max_link_count_; }
  void ResetMaxLinkCount() { max_link_count_ = 0; }

 private:
  class Port;
  struct Link;

  void Transmit(const std::shared_ptr<Link>& link, size_t lane);
  void FailLink(const std::shared_ptr<Link>& link);

  Scheduler& scheduler_;
  Duration max_latency_;
  std::map<uint64_t, std::unique_ptr<Port>> ports_;  // By node id.
  std::map<std::pair<int, int>, int> block_counts_;
  size_t max_link_count_ = 0;
};

}  // namespace lockstep
