#include "cluster/speed_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace lockstep {
namespace {

constexpr double kMinBusyThreadCount = 0.7;
// Several periods of a control group's CPU quota.
constexpr Duration kMeasurementTime = std::chrono::milliseconds(300);
constexpr Duration kRecoveryCheckInterval = std::chrono::seconds(5);
// A node that becomes slow again within kRelapsePeriod must then stay fast for twice as long, up to about 20 minutes.
constexpr int kMinFastCount = 4;
constexpr int kMaxFastCount = 256;
constexpr Duration kRelapsePeriod = std::chrono::minutes(30);

}  // namespace

void MergeLoad(const proto::Load& load, proto::Load& total) {
  total.set_utilization_sum(total.utilization_sum() + load.utilization_sum());
  if (load.max_utilization() <= total.max_utilization()) return;
  total.set_max_utilization(load.max_utilization());
  total.set_busiest_node_id(load.busiest_node_id());
}

SpeedMonitor::SpeedMonitor(NodeContext& context, std::function<void(proto::Report)> send_report)
    : context_(context),
      send_report_(std::move(send_report)),
      sample_time_(context.environment.GetMonotonicTime()),
      standby_scope_(context.executor),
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
  } else if (command.has_standby() && command.standby().node_id() == node_id && !is_in_standby()) {
    spdlog::warn("this node is much slower than the others, and gives up its work until its speed is back");
    min_speed_ = command.standby().min_speed();
    const bool is_relapse =
        standby_end_time_ && context_.environment.GetMonotonicTime() - *standby_end_time_ < kRelapsePeriod;
    required_fast_count_ = is_relapse ? std::min(2 * required_fast_count_, kMaxFastCount) : kMinFastCount;
    ScheduleRecoveryCheck(0);
  }
}

void SpeedMonitor::ScheduleRecoveryCheck(int fast_count) {
  if (fast_count == required_fast_count_) return EndStandby();
  standby_scope_.PostDelayed(kRecoveryCheckInterval, [this, fast_count] {
    standby_scope_.RunBlocking(
        [&environment = context_.environment] { return environment.MeasureSpeed(kMeasurementTime); },
        [this, fast_count](double speed) { ScheduleRecoveryCheck(speed >= min_speed_ ? fast_count + 1 : 0); },
        [this](const proto::Failure&) { ScheduleRecoveryCheck(0); });
  });
}

void SpeedMonitor::EndStandby() {
  if (!std::exchange(min_speed_, std::nullopt)) return;
  spdlog::info("this node takes work again");
  standby_scope_.Reset();
  standby_end_time_ = context_.environment.GetMonotonicTime();
}

}  // namespace lockstep
