#pragma once

#include <functional>
#include <optional>

#include "cluster/node_context.h"

namespace lockstep {

void MergeLoad(const proto::Load& load, proto::Load& total);

// One node's side of SlowNodeDetector: reports its load, measures its speed, and ends its standby once that is back.
// Use it on the executor.
class SpeedMonitor {
 public:
  SpeedMonitor(NodeContext& context, std::function<void(proto::Report)> send_report);

  // A node in standby leaves its view and joins no other.
  bool is_in_standby() const { return min_speed_.has_value(); }
  void EndStandby();

  // Since the previous call.
  proto::Load SampleLoad();

  // Ignores the commands that concern attempts or other nodes.
  void HandleCommand(const proto::Command& command);

 private:
  void ScheduleRecoveryCheck(int fast_count);

  NodeContext& context_;
  std::function<void(proto::Report)> send_report_;
  Duration sample_time_;
  Duration compute_time_{};
  std::optional<double> min_speed_;
  int required_fast_count_ = 0;  // The consecutive measurements that end a standby.
  std::optional<Duration> standby_end_time_;
  TaskScope standby_scope_;
  TaskScope scope_;
};

}  // namespace lockstep
