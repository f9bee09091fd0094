#include "cluster/membership/connectivity_monitor.h"

#include <spdlog/spdlog.h>

namespace lockstep {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kMinSilence{1000};
constexpr int kRequestPauseTicks = CountTicks(1500);
// The direct probe follows the indirect one and waits longer, so that a slow server does not fail only the direct one.
constexpr milliseconds kIndirectProbeTimeout{500};
constexpr milliseconds kDirectProbeTimeout{1000};
// The server may be gone for good, or the job may no longer use it.
constexpr Duration kMaxStandbyTime = std::chrono::minutes(10);

std::map<int, std::shared_ptr<const ServerMonitor>> GetMonitors(const PhysicalPlan& plan) {
  std::map<int, std::shared_ptr<const ServerMonitor>> monitors;
  for (const auto& [table_index, sink] : plan.connectors.sinks) monitors[table_index] = sink->GetServerMonitor();
  for (const auto& [table_index, source] : plan.connectors.sources) {
    if (auto monitor = source->GetServerMonitor()) monitors[table_index] = std::move(monitor);
  }
  std::erase_if(monitors, [](const auto& item) { return item.second == nullptr; });
  return monitors;
}

void LogFailure(const proto::Failure& failure) { spdlog::warn("probing a server: {}", failure.message()); }

}  // namespace

void ConnectivityMonitor::HandleTick(const proto::View& view) {
  pause_tick_count_ = std::max(pause_tick_count_ - 1, 0);
  if (pause_tick_count_ > 0 || view.members_size() < 2 || standby_.is_active()) return;
  for (const auto& [job_name, plan] : attempts_.GetRunningPlans()) {
    for (const auto& [table_index, monitor] : GetMonitors(*plan)) {
      const std::optional<ServerMonitor::Address> address = monitor->FindSilentServer(kMinSilence);
      if (!address) continue;
      proto::ServerProbe probe;
      probe.set_job_name(job_name);
      probe.set_table_index(table_index);
      probe.set_host(address->host);
      probe.set_port(address->port);
      return RequestIndirectProbe(view, probe);
    }
  }
}

void ConnectivityMonitor::RequestIndirectProbe(const proto::View& view, const proto::ServerProbe& probe) {
  pause_tick_count_ = kRequestPauseTicks;
  auto index = static_cast<int>(context_.random() % (view.members_size() - 1));
  if (view.members(index).node_id() == context_.member.node_id()) index = view.members_size() - 1;
  proto::ControlMessage request;
  request.set_view_id(view.view_id());
  *request.mutable_probe_server() = probe;
  links_.SendControl(GetEndpoint(view.members(index)), request);
}

void ConnectivityMonitor::HandleMessage(const Endpoint& sender, const proto::ControlMessage& message) {
  message.has_probe_server() ? HandleProbeRequest(sender, message) : ConfirmLoss(message.server_reached());
}

void ConnectivityMonitor::HandleProbeRequest(const Endpoint& sender, const proto::ControlMessage& request) {
  const proto::ServerProbe& probe = request.probe_server();
  const std::shared_ptr<const ServerMonitor> monitor = FindMonitor(probe);
  if (monitor == nullptr) return;
  proto::ControlMessage response;
  response.set_view_id(request.view_id());
  *response.mutable_server_reached() = probe;
  scope_.RunBlocking(
      [monitor, probe] { return monitor->ProbeServer({probe.host(), probe.port()}, kIndirectProbeTimeout); },
      [this, sender, response](bool is_reached) {
        if (is_reached) links_.SendControl(sender, response);
      },
      LogFailure);
}

void ConnectivityMonitor::ConfirmLoss(const proto::ServerProbe& probe) {
  const std::shared_ptr<const ServerMonitor> monitor = FindMonitor(probe);
  if (monitor == nullptr) return;
  const auto is_healthy = [monitor, probe, &environment = context_.environment,
                           deadline = context_.environment.GetMonotonicTime() + kMaxStandbyTime] {
    return environment.GetMonotonicTime() > deadline ||
           monitor->ProbeServer({probe.host(), probe.port()}, kDirectProbeTimeout);
  };
  scope_.RunBlocking(
      is_healthy,
      [this, is_healthy,
       reason = fmt::format("it alone cannot reach {}:{}", probe.host(), probe.port())](bool is_reached) {
        if (!is_reached)
          standby_.Begin(Standby::Cause::kUnreachableServer, reason, standby_.CreateBlockingCheck(is_healthy));
      },
      LogFailure);
}

std::shared_ptr<const ServerMonitor> ConnectivityMonitor::FindMonitor(const proto::ServerProbe& probe) const {
  const std::shared_ptr<const PhysicalPlan> plan = attempts_.GetRunningPlans()[probe.job_name()];
  return plan != nullptr ? GetMonitors(*plan)[probe.table_index()] : nullptr;
}

}  // namespace lockstep
