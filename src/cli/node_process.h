#pragma once

#include <memory>

#include "cli/cluster_options.h"
#include "cluster/node_context.h"
#include "cluster/transport/tcp_transport.h"
#include "server/api_server.h"

namespace lockstep {

// Everything that a process needs to be a node.
struct NodeConfiguration {
  std::string store_location;
  NodeOptions node;
  TcpTransportOptions transport;
  std::optional<ApiServerOptions> api;
  PlanProvider plan_provider;
  std::filesystem::path spill_directory;
  // Otherwise SIGTERM makes the node leave, and SIGRTMIN stops a run's job. SIGUSR1, as of log rotation, is ignored.
  bool stops_jobs_on_signal = false;
  bool shows_progress = false;
};

// Validates the arguments, and divides the machine among `local_node_count` nodes. Also sets the log level.
// Throws PlanError.
NodeConfiguration ConfigureNode(const NodeArguments& arguments, int local_node_count);

// The RetryHandler of a starting process, which outlasts an outage of the store as a running node does.
void WaitForStore(const std::string& error_message, int retry_count);

// Makes this process a node until that exits, and throws its failure. Call it once. The node's threads keep running, so
// the process must end with std::quick_exit.
void RunNode(NodeConfiguration configuration);

}  // namespace lockstep
