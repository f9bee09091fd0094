#pragma once

#include <nlohmann/json.hpp>

#include "cluster/cluster_status.h"

// The documents of the HTTP API and of `run --report`. See docs/http-api.md.
namespace lockstep {

nlohmann::json FormatMember(const MemberStatus& status, bool is_leader);
nlohmann::json FormatClusterStatus(const ClusterStatus& status);

nlohmann::json FormatJobStatus(const JobStatus& status);

}  // namespace lockstep
