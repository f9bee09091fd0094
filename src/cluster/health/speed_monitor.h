#pragma once

#include <functional>

#include "cluster/health/standby.h"
#include "cluster/node_context.h"

namespace lockstep {

// One node's side of SlowNodeDetector and LoadBalancer: reports its load, measures its speed, and goes into standby.
// Use it on the executor.
class SpeedMonitor {
 public:
  SpeedMonitor(NodeContext& context, Standby& standby, std::function<void(proto::Report)> send_report);

  // Since the previous call. `metrics` are those of this node alone.
  proto::NodeLoad SampleLoad(const proto::SubtreeMetrics& metrics);

  // Ignores the commands that concern attempts or other nodes.
  void HandleCommand(const proto::Command& command);

 private:
  NodeContext& context_;
  Standby& standby_;
  std::function<void(proto::Report)> send_report_;
  Duration sample_time_;
  Duration compute_time_{};
  google::protobuf::Map<uint64_t, proto::AttemptMetrics> previous_attempts_;
  TaskScope scope_;
};

}  // namespace lockstep
