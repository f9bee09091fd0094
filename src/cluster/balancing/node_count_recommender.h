#pragma once

#include <deque>
#include <vector>

#include "cluster/cluster_status.h"

namespace lockstep {

// Estimates, for an autoscaler, how many nodes like those of one view the jobs need. Not thread-safe.
class NodeCountRecommender {
 public:
  explicit NodeCountRecommender(int node_count) : node_count_(node_count) {}

  // `loads` are those of all nodes, about once a second.
  void AddSample(const std::vector<proto::NodeLoad>& loads);

  // Returns the current count unless enough samples agree on another.
  int RecommendNodeCount(const std::vector<JobStatus>& jobs) const;

 private:
  int node_count_;
  std::deque<double> busy_node_counts_;  // Sums of the utilizations, the latest first.
  std::deque<double> full_node_counts_;  // Likewise of the state, as a fraction of what fits in memory.
};

}  // namespace lockstep
