#include "cluster/health/speed_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace lockstep {
namespace {

constexpr double kMinBusyThreadCount = 0.7;
// Several periods of a control group's CPU quota.
constexpr Duration kMeasurementTime = std::chrono::milliseconds(300);

}  // namespace

void MergeLoad(const proto::Load& load, proto::Load& total) {
  total.set_utilization_sum(total.utilization_sum() + load.utilization_sum());
  if (load.max_utilization() <= total.max_utilization()) return;
  total.set_max_utilization(load.max_utilization());
  total.set_busiest_node_id(load.busiest_node_id());
}

SpeedMonitor::SpeedMonitor(NodeContext& context, Standby& standby, std::function<void(proto::Report)> send_report)
    : context_(context),
      standby_(standby),
      send_report_(std::move(send_report)),
      sample_time_(context.environment.GetMonotonicTime()),
      scope_(context.executor) {}

proto::Load SpeedMonitor::SampleLoad() {
  const Duration now = context_.environment.GetMonotonicTime();
  const Duration compute_time = context_.environment.GetComputeTime();
  const std::chrono::duration<double> busy_time = compute_time - std::exchange(compute_time_, compute_time);
  const double busy_thread_count = busy_time / std::max(now - std::exchange(sample_time_, now), kTickInterval);
  proto::Load load;
  load.set_utilization_sum(std::min(busy_thread_count / context_.options.engine.parallelism, 1.0));
  if (busy_thread_count >= kMinBusyThreadCount) {
    load.set_max_utilization(load.utilization_sum());
    load.set_busiest_node_id(context_.member.node_id());
  }
  return load;
}

void SpeedMonitor::HandleCommand(const proto::Command& command) {
  const uint64_t node_id = context_.member.node_id();
  if (std::ranges::count(command.measure_speed().node_ids(), node_id) != 0) {
    scope_.RunBlocking(
        [&environment = context_.environment] { return environment.MeasureSpeed(kMeasurementTime); },
        [this](double speed) {
          proto::Report report;
          report.set_speed(speed);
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
