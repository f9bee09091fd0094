#pragma once

#include <vector>

// The arithmetic of LoadBalancer. All vectors are by node index.
namespace lockstep {

// Fractions of all key groups and of all input rows, or the factors of a node's weight for them.
struct NodeShare {
  double key_groups = 0;
  double partitions = 0;
};

// Fractions of the time of a node's workers.
struct Utilization {
  double total = 0;
  double keyed = 0;  // For its key groups. The rest is for its partitions.
};

struct MeasuredNode {
  double weight = 1;
  double key_group_factor = 1;
  int thread_count = 1;
  double speed = 1;  // Of one thread at fixed work, relative to the median node.
  NodeShare share;
};

double ComputeMedian(std::vector<double> values);  // The upper one of an even count.

// Returns the factors that would level `utilizations`.
//
// Key groups move only as far as the utilization and the speed both demand. A hot key raises only the former, so it
// stays on its node instead of overloading one after the other. Partitions have no state, and level what remains.
std::vector<NodeShare> PlanFactors(const std::vector<MeasuredNode>& nodes,
                                   const std::vector<Utilization>& utilizations);

// Returns the fraction by which `new_shares` would lower the greatest of `utilizations`.
double PredictGain(const std::vector<MeasuredNode>& nodes, const std::vector<Utilization>& utilizations,
                   const std::vector<NodeShare>& new_shares);

}  // namespace lockstep
