#include "server/monitoring/monitoring_endpoints.h"

#include <absl/time/clock.h>
#include <re2/re2.h>

#include <algorithm>
#include <thread>

#include "checkpoint/storage_id.h"
#include "server/monitoring/page_assets.h"
#include "server/monitoring/plan_json.h"
#include "server/monitoring/prometheus_metrics.h"

namespace lockstep {
namespace {

using Json = nlohmann::json;

constexpr std::chrono::seconds kSampleInterval{1};

int64_t GetWallTimeMs() { return absl::ToUnixMillis(absl::Now()); }

MonitoringResponse MakeJsonResponse(int status, const Json& body) {
  return {status, "application/json", body.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n"};
}

MonitoringResponse MakeErrorResponse(int status, const std::string& message) {
  return MakeJsonResponse(status, {{"error", message}});
}

MonitoringResponse MakeMetricsResponse(std::string text) {
  return {200, "text/plain; version=0.0.4; charset=utf-8", std::move(text)};
}

std::optional<MonitoringResponse> FindPageAsset(const std::string& path) {
  const auto asset = GetPageAssets().find(path == "/" ? "/index.html" : path);
  if (asset == GetPageAssets().end()) return std::nullopt;
  const std::string media_type = path.ends_with(".js")    ? "text/javascript"
                                 : path.ends_with(".css") ? "text/css"
                                 : path.ends_with(".svg") ? "image/svg+xml"
                                                          : "text/html";
  return MonitoringResponse{200, media_type + "; charset=utf-8", std::string(asset->second)};
}

MonitoringResponse ReportLiveness(const NodeStatus&) { return MakeJsonResponse(200, {{"is_alive", true}}); }

MonitoringResponse ReportReadiness(const NodeStatus& status) {
  // A rolling update replaces the next older node only once this one is ready.
  return MakeJsonResponse(status.is_member || status.awaits_older_nodes ? 200 : 503, {{"is_member", status.is_member}});
}

MonitoringResponse ReportHealth(const NodeStatus& status) {
  // The probe needs no token, so it does not reveal the store's error.
  if (!status.cluster && status.leader_url.empty()) return MakeErrorResponse(503, "the node knows no live leader");
  return MakeJsonResponse(200, {{"is_leader", status.cluster.has_value()}});
}

MonitoringResponse ReportMetrics(const NodeStatus& status) {
  return MakeMetricsResponse(FormatNodeMetrics(status) +
                             (status.cluster ? FormatClusterMetrics(*status.cluster, GetWallTimeMs()) : ""));
}

MonitoringResponse ReportRole(const NodeStatus& status) {
  return MakeJsonResponse(200, {{"version", LOCKSTEP_VERSION},
                                {"awaits_older_nodes", status.awaits_older_nodes},
                                {"is_member", status.is_member},
                                {"is_leader", status.cluster.has_value()},
                                {"store_error", status.store_error},
                                {"leader_url", status.leader_url}});
}

MonitoringResponse RedirectToLeader(const NodeStatus& status) {
  if (status.leader_url.empty()) return MakeErrorResponse(503, DescribeMissingLeader(status.store_error));
  MonitoringResponse response = MakeJsonResponse(307, {{"leader_url", status.leader_url}});
  response.leader_url = status.leader_url;
  return response;
}

MonitoringResponse ReportClusterMetrics(const NodeStatus& status) {
  if (!status.cluster) return RedirectToLeader(status);
  return MakeMetricsResponse(FormatClusterMetrics(*status.cluster, GetWallTimeMs()));
}

MonitoringResponse ReportPlan(const JobStatus& job) {
  try {
    const std::shared_ptr<const PhysicalPlan> plan = job.compile_plan ? job.compile_plan() : job.plan;
    return MakeJsonResponse(200, plan != nullptr ? FormatPlanGraph(*plan) : Json{{"steps", Json::array()}});
  } catch (const std::runtime_error& error) {
    // The status page still shows the job's figures.
    return MakeJsonResponse(200, {{"steps", Json::array()}, {"error", error.what()}});
  }
}

}  // namespace

MonitoringEndpoints::MonitoringEndpoints(Node& node) : node_(node) {
  std::thread([this] {
    while (true) {
      std::this_thread::sleep_for(kSampleInterval);
      const std::optional<NodeStatus> status = QueryNodeStatus(node_);
      if (status && status->cluster) history_.AddSamples(*status->cluster, GetWallTimeMs());
    }
  }).detach();
}

bool MonitoringEndpoints::IsPublicPath(const std::string& path) {
  return path == "/healthz" || path == "/livez" || path == "/readyz" || path == "/" || GetPageAssets().contains(path);
}

std::optional<MonitoringResponse> MonitoringEndpoints::HandleGet(const std::string& path) const {
  static const std::map<std::string, MonitoringResponse (*)(const NodeStatus&)> kHandlers = {
      {"/livez", ReportLiveness},
      {"/readyz", ReportReadiness},
      {"/healthz", ReportHealth},
      {"/metrics", ReportMetrics},
      {"/metrics/cluster", ReportClusterMetrics},
      {"/api/v1/node", ReportRole}};
  static const RE2 kJobDocumentPattern("/api/v1/jobs/([^/]{1,64})/(plan|history)");

  if (std::optional<MonitoringResponse> asset = FindPageAsset(path)) return asset;
  const auto handler = kHandlers.find(path);
  std::string job_name;
  std::string document_name;
  if (handler == kHandlers.end() && !RE2::FullMatch(path, kJobDocumentPattern, &job_name, &document_name)) {
    return std::nullopt;
  }
  const std::optional<NodeStatus> status = QueryNodeStatus(node_);
  if (!status) return MakeErrorResponse(503, "the node's control thread does not respond");
  if (handler != kHandlers.end()) return handler->second(*status);
  return status->cluster ? ReadJobDocument(*status->cluster, job_name, document_name) : RedirectToLeader(*status);
}

MonitoringResponse MonitoringEndpoints::ReadJobDocument(const ClusterStatus& cluster, const std::string& job_name,
                                                        const std::string& document_name) const {
  const auto job = std::ranges::find(cluster.jobs, job_name, [](const JobStatus& job) { return job.record.name(); });
  if (job == cluster.jobs.end()) return MakeErrorResponse(404, fmt::format("the cluster has no job '{}'", job_name));
  if (document_name == "plan") return ReportPlan(*job);
  Json history = history_.FormatHistory(GetStorageId(job->record));
  history["time"] = GetWallTimeMs();
  return MakeJsonResponse(200, history);
}

}  // namespace lockstep
