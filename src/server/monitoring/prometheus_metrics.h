#pragma once

#include <cstdint>
#include <string>

#include "server/monitoring/node_status.h"

// The Prometheus text format. docs/monitoring.md lists the metrics.
namespace lockstep {

// The metrics of this process and its role.
std::string FormatNodeMetrics(const NodeStatus& status);

// The metrics of the cluster and its jobs. Lags are relative to `wall_time_ms`.
std::string FormatClusterMetrics(const ClusterStatus& status, int64_t wall_time_ms);

}  // namespace lockstep
