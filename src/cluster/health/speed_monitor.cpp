#include "cluster/health/speed_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/memory_budget.h"

namespace lockstep {
namespace {

// Several periods of a control group's CPU quota.
constexpr Duration kMeasurementTime = std::chrono::milliseconds(300);

}  // namespace

SpeedMonitor::SpeedMonitor(NodeContext& context, Standby& standby, std::function<void(proto::Report)> send_report)
    : context_(context),
      standby_(standby),
      send_report_(std::move(send_report)),
      sample_time_(context.environment.GetMonotonicTime()),
      scope_(context.executor) {}

proto::NodeLoad SpeedMonitor::SampleLoad(const proto::SubtreeMetrics& metrics) {
  const Duration now = context_.environment.GetMonotonicTime();
  const Duration compute_time = context_.environment.GetComputeTime();
  const std::chrono::duration<double> busy_time = compute_time - std::exchange(compute_time_, compute_time);
  const double busy_thread_count = busy_time / std::max(now - std::exchange(sample_time_, now), kTickInterval);
  proto::NodeLoad load;
  load.set_node_id(context_.member.node_id());
  load.set_thread_count(context_.options.engine.parallelism);
  load.set_utilization(static_cast<float>(std::min(busy_thread_count / load.thread_count(), 1.0)));
  load.set_state_capacity_bytes(MemoryBudget(context_.options.engine.memory_limit).state);
  // If no task has ended, half of the utilization counts as keyed.
  int64_t keyed_time_ns = 1;
  int64_t task_time_ns = 2;
  for (const auto& [attempt_id, attempt] : metrics.attempts()) {
    keyed_time_ns += attempt.keyed_time_ns() - previous_attempts_[attempt_id].keyed_time_ns();
    task_time_ns += attempt.busy_time_ns() - previous_attempts_[attempt_id].busy_time_ns();
    load.set_state_bytes(load.state_bytes() + attempt.state_bytes());
    if (attempt.restoring_node_count() != 0) load.set_is_restoring(true);
  }
  previous_attempts_ = metrics.attempts();
  load.set_keyed_utilization(load.utilization() *
                             std::min(static_cast<float>(keyed_time_ns) / static_cast<float>(task_time_ns), 1.0F));
  return load;
}

void SpeedMonitor::HandleCommand(const proto::Command& command) {
  const uint64_t node_id = context_.member.node_id();
  const bool is_for_balancing = command.measure_speed().is_for_balancing();
  if (is_for_balancing || std::ranges::count(command.measure_speed().node_ids(), node_id) != 0) {
    scope_.RunBlocking(
        [&environment = context_.environment] { return environment.MeasureSpeed(kMeasurementTime); },
        [this, is_for_balancing](double speed) {
          proto::Report report;
          is_for_balancing ? report.set_balancing_speed(speed) : report.set_speed(speed);
          send_report_(std::move(report));
        },
        [](const proto::Failure& failure) { spdlog::warn("measuring the speed: {}", failure.message()); });
  } else if (command.has_standby() && command.standby().node_id() == node_id) {
    standby_.Begin(
        Standby::Cause::kSlowProcessor, "it is much slower than the others",
        standby_.CreateBlockingCheck([&environment = context_.environment, min_speed = command.standby().min_speed()] {
          return environment.MeasureSpeed(kMeasurementTime) >= min_speed;
        }));
  }
}

}  // namespace lockstep
