#pragma once

#include <optional>
#include <string>

#include "server/monitoring/job_history.h"
#include "server/monitoring/node_status.h"

namespace lockstep {

struct MonitoringResponse {
  int status = 200;
  std::string content_type;
  std::string body;
  std::string leader_url;  // For a redirect.
};

// The probes, the metrics, and the status page with its documents (docs/monitoring.md). Thread-safe. It samples the
// jobs on a thread of its own until the process exits, so neither it nor `node` may be destroyed.
class MonitoringEndpoints {
 public:
  // The page may load nothing but its own files, the API, and the icon by which it probes another node.
  static constexpr const char* kContentSecurityPolicy =
      "default-src 'self'; img-src 'self' *:*/icon.svg; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

  explicit MonitoringEndpoints(Node& node);

  // Whether `path` needs no token, because it reveals nothing about jobs or other nodes.
  static bool IsPublicPath(const std::string& path);

  // Answers a GET request, or returns nullopt if `path` is none of these endpoints. Blocks for up to 5 s.
  std::optional<MonitoringResponse> HandleGet(const std::string& path) const;

 private:
  MonitoringResponse ReadJobDocument(const ClusterStatus& cluster, const std::string& job_name,
                                     const std::string& document_name) const;

  Node& node_;
  JobHistory history_;
};

}  // namespace lockstep
