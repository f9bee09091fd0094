#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "cluster/node_context.h"

namespace lockstep {

// Speeds relative to those of other nodes. The gap between the two prevents oscillation.
inline constexpr double kStandbySpeed = 0.3;
inline constexpr double kReturnSpeed = 0.45;

// After this time a failing probe no longer keeps a node in standby. The server may be gone for good, be slow for all
// nodes, or no longer have a partition of the job.
inline constexpr Duration kMaxProbedStandbyTime = std::chrono::minutes(10);

// A node in standby is alive but would hold the jobs back. It leaves its view, and joins no other
// until it has been healthy for some time. Use it on the executor.
class Standby {
 public:
  using HealthHandler = std::function<void(bool is_healthy)>;
  using HealthCheck = std::function<void(const HealthHandler& on_result)>;

  enum class Cause { kSlowProcessor, kSlowNetwork, kUnreachableServer, kFailedSpillDisk, kStalledUpload };

  explicit Standby(NodeContext& context) : context_(context), scope_(context.executor) {}

  bool is_active() const { return check_health_ != nullptr; }
  const std::string& reason() const { return reason_; }

  // A checkpoint needs bandwidth for its parts, and the brokers to confirm partition lists and to validate output.
  bool BlocksCheckpoints() const { return is_active() && cause_ != Cause::kSlowProcessor; }

  // `is_healthy` blocks, and may outlive the object.
  HealthCheck CreateBlockingCheck(std::function<bool()> is_healthy);

  // Each does nothing if the node is already in that state. `job_name` is set if only that job needs what the node
  // lacks.
  void Begin(Cause cause, std::string_view reason, HealthCheck check_health, std::string_view job_name = "");
  void End();

  // Ends the standby if its job is no longer active.
  void HandleLogEntry(const proto::LogEntry& entry);

 private:
  void ScheduleCheck(int healthy_count);

  NodeContext& context_;
  Cause cause_ = Cause::kSlowProcessor;
  std::string reason_;
  std::string job_name_;
  HealthCheck check_health_;
  int required_healthy_count_ = 0;  // The consecutive checks that end the standby.
  std::optional<Duration> end_time_;
  TaskScope scope_;
};

}  // namespace lockstep
