#pragma once

#include <vector>

#include "cluster/balancing/share_planner.h"
#include "cluster/cluster_status.h"

// The shares of a view's members, by node index, in the jobs that have an attempt on that view. Each job counts in
// proportion to its busy time.
namespace lockstep {

std::vector<NodeShare> ComputeCurrentShares(const std::vector<JobStatus>& jobs, const proto::View& view);

// `view` is the current one with other factors.
std::vector<NodeShare> PredictShares(std::vector<JobStatus> jobs, const proto::View& view);

}  // namespace lockstep
