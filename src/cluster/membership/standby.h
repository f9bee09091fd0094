#pragma once

#include <functional>
#include <optional>
#include <string_view>

#include "cluster/node_context.h"

namespace lockstep {

// A node in standby is alive but would hold the jobs back. It leaves its view, and joins no other
// until it has been healthy for some time. Use it on the executor.
class Standby {
 public:
  // Blocks, and may outlive the object.
  using HealthCheck = std::function<bool()>;

  enum class Cause { kSlowProcessor, kUnreachableServer };

  explicit Standby(NodeContext& context) : context_(context), scope_(context.executor) {}

  bool is_active() const { return is_healthy_ != nullptr; }

  // A checkpoint needs the brokers, to confirm partition lists and to validate output.
  bool BlocksCheckpoints() const { return is_active() && cause_ == Cause::kUnreachableServer; }

  // Each does nothing if the node is already in that state.
  void Begin(Cause cause, std::string_view reason, HealthCheck is_healthy);
  void End();

 private:
  void ScheduleCheck(int healthy_count);

  NodeContext& context_;
  Cause cause_ = Cause::kSlowProcessor;
  HealthCheck is_healthy_;
  int required_healthy_count_ = 0;  // The consecutive checks that end the standby.
  std::optional<Duration> end_time_;
  TaskScope scope_;
};

}  // namespace lockstep
