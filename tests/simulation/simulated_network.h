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

  // All messages that the machine sends share this rate, and so do all that it receives. 0 removes the limit.
  void LimitBandwidth(int machine_index, double bytes_per_second) {
    interfaces_[machine_index].bytes_per_second = bytes_per_second;
  }
  // The cases are too small to fill a link, so this delay of every message stands for the traffic of a real job.
  void SetQueueingDelay(int machine_index, Duration delay) { interfaces_[machine_index].queueing_delay = delay; }

  // Fails the connections from one machine to another, and loses their messages.
  void ResetConnections(int source_machine, int destination_machine);

  // The most links that one process has had open at once.
  size_t max_link_count() const { return max_link_count_; }

 private:
  class Port;
  struct Link;

  struct Interface {
    double bytes_per_second = 0;
    Duration queueing_delay{};
    std::array<Duration, 2> busy_end_times{};  // Of sending and of receiving.
  };

  // Returns the time until `byte_count` bytes have passed both ends of the link.
  Duration ReserveInterfaces(const Link& link, size_t byte_count);
  void Transmit(const std::shared_ptr<Link>& link, size_t lane);
  void FailLink(const std::shared_ptr<Link>& link);

  Scheduler& scheduler_;
  Duration max_latency_;
  std::map<uint64_t, std::unique_ptr<Port>> ports_;  // By node id.
  std::map<std::pair<int, int>, int> block_counts_;
  std::map<int, Interface> interfaces_;  // By machine index; only those that a schedule has slowed.
  size_t max_link_count_ = 0;
};

}  // namespace lockstep
