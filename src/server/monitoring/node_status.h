#pragma once

#include <optional>
#include <string>

#include "cluster/cluster_status.h"

namespace lockstep {

class Node;

struct NodeStatus {
  bool is_member = false;                // The node is in the cluster's current view.
  std::string leader_url;                // Empty on the leader, and if no live leader is known.
  std::string store_error;               // Of a node that is not a member, or empty.
  std::optional<ClusterStatus> cluster;  // Only on the leader.
  bool awaits_older_nodes = false;       // See Election.
};

std::string DescribeMissingLeader(const std::string& store_error);

// Blocks until the node's executor answers, and returns nullopt if it does not within 5 s. Call it on another thread.
std::optional<NodeStatus> QueryNodeStatus(Node& node);

}  // namespace lockstep
