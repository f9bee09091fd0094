#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "cli/node_process.h"
#include "cli/reserved_port.h"

namespace lockstep {

inline constexpr int kMaxLocalNodeCount = 1024;

struct ResourceUsage {
  double cpu_seconds = 0;       // User and system.
  uint64_t peak_rss_bytes = 0;  // The sum of each process's peak.
};

ResourceUsage GetOwnResourceUsage();

// Nodes that run as child processes, and die with this one. The process must have no other thread. While the object
// exists, SIGTERM and SIGINT are delivered through WaitForEvent.
class ChildNodes {
 public:
  struct Event {
    enum class Kind { kStopSignal, kRepeatedStopSignal, kExited, kKilled, kFailed, kRefused };

    Kind kind = Kind::kStopSignal;
    int child_index = -1;
    std::string message;
  };

  ChildNodes(NodeConfiguration configuration, int node_count);
  ChildNodes(const ChildNodes&) = delete;
  ChildNodes& operator=(const ChildNodes&) = delete;
  ~ChildNodes() { KillAll(); }

  // Only child 0 uses the configured API port. A replacement has the port of its predecessor, so that open status pages
  // and scrapers find it.
  void Spawn(int child_index);

  bool IsEmpty() const { return children_.empty(); }
  bool is_stopping() const { return is_stopping_; }
  void SignalAll(int signal_number) const;

  // Blocks until a child ends or a signal arrives. Returns nothing once no child is left. Throws the PlanError or
  // JobError that a child reports.
  std::optional<Event> WaitForEvent();

  // Waits until they have ended.
  void KillAll();

  // Of the children that have ended.
  const ResourceUsage& usage() const { return usage_; }

 private:
  struct Child {
    int child_index = 0;
    int error_descriptor = -1;  // A pipe, to which the child writes why it failed.
  };

  [[noreturn]] void RunChild(int child_index, pid_t parent_id, int error_descriptor) const;
  std::optional<Event> ReapChild(int wait_options);

  NodeConfiguration configuration_;
  std::map<pid_t, Child> children_;
  std::map<int, ReservedPort> api_ports_;  // By child index.
  ResourceUsage usage_;
  bool is_stopping_ = false;
};

}  // namespace lockstep
