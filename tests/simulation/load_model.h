#pragma once

#include <optional>
#include <vector>

#include "simulation/simulated_job.h"

namespace lockstep {

// Gives each process the load that a job with a backlog would have under the placement of its last checkpoint. Half of
// the work follows the partitions and half the key groups, and the busiest node sets the rate of all.
class LoadModel {
 public:
  // Every machine must run a node. The model must outlive the scheduler's last event.
  LoadModel(SimulatedCluster& cluster, const SimulatedJob& job);

  void SetSpeed(int machine_index, double speed) { speeds_.at(machine_index) = speed; }
  void SetHotKeyGroup(std::optional<uint32_t> key_group) { hot_key_group_ = key_group; }

  // The rate, as a fraction of what the machines' speeds allow.
  double efficiency() const { return efficiency_; }

 private:
  void UpdateLoads();

  SimulatedCluster& cluster_;
  const SimulatedJob& job_;
  std::vector<double> speeds_;  // By machine index.
  std::optional<uint32_t> hot_key_group_;
  double efficiency_ = 0;
};

}  // namespace lockstep
