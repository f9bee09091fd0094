#include "cluster/membership/standby.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace lockstep {
namespace {

constexpr Duration kCheckInterval = std::chrono::seconds(5);
// A node that fails again within kRepeatedFailurePeriod must then stay healthy for twice as long, up to about 20
// minutes.
constexpr int kMinHealthyCount = 4;
constexpr int kMaxHealthyCount = 256;
constexpr Duration kRepeatedFailurePeriod = std::chrono::minutes(30);

}  // namespace

void Standby::Begin(Cause cause, std::string_view reason, HealthCheck is_healthy) {
  if (is_active()) return;
  spdlog::warn("this node gives up its work for as long as {}", reason);
  cause_ = cause;
  is_healthy_ = std::move(is_healthy);
  const bool is_repeated_failure =
      end_time_ && context_.environment.GetMonotonicTime() - *end_time_ < kRepeatedFailurePeriod;
  required_healthy_count_ =
      is_repeated_failure ? std::min(2 * required_healthy_count_, kMaxHealthyCount) : kMinHealthyCount;
  ScheduleCheck(0);
}

void Standby::ScheduleCheck(int healthy_count) {
  if (healthy_count == required_healthy_count_) return End();
  scope_.PostDelayed(kCheckInterval, [this, healthy_count] {
    scope_.RunBlocking(
        is_healthy_, [this, healthy_count](bool is_healthy) { ScheduleCheck(is_healthy ? healthy_count + 1 : 0); },
        [this](const proto::Failure&) { ScheduleCheck(0); });
  });
}

void Standby::End() {
  if (std::exchange(is_healthy_, nullptr) == nullptr) return;
  spdlog::info("this node takes work again");
  scope_.Reset();
  end_time_ = context_.environment.GetMonotonicTime();
}

}  // namespace lockstep
