#include "cluster/balancing/share_planner.h"

#include <algorithm>
#include <numeric>

#include "common/error.h"

namespace lockstep {
namespace {

constexpr double kMinKeyGroupFactor = 0.25;
constexpr double kMinPartitionFactor = 0.05;
constexpr double kMaxFactor = 2;
// Measured speeds of equal machines differ by up to this ratio.
constexpr double kSpeedTolerance = 1.3;
// A node with few partitions has mostly fixed costs, which overstate the cost of another partition.
constexpr double kMaxPartitionCostRatio = 2;
constexpr double kMinUtilization = 1e-3;  // Of a divisor.
constexpr int kBisectionCount = 30;

bool AreSpeedsSimilar(double left, double right) {
  return left < right * kSpeedTolerance && right < left * kSpeedTolerance;
}

// Returns the utilization that each node would need to read all partitions.
std::vector<double> EstimatePartitionCosts(const std::vector<MeasuredNode>& nodes,
                                           const std::vector<Utilization>& utilizations) {
  LOCKSTEP_CHECK(nodes.size() == utilizations.size(), "{} nodes have {} utilizations", nodes.size(),
                 utilizations.size());
  const auto get_capacity = [&](size_t index) { return nodes[index].thread_count * nodes[index].speed; };
  const auto get_source_utilization = [&](size_t index) {
    return std::max(utilizations[index].total - utilizations[index].keyed, kMinUtilization);
  };
  double total_work = 0;
  for (size_t index = 0; index < nodes.size(); ++index)
    total_work += get_source_utilization(index) * get_capacity(index);
  std::vector<double> costs;
  for (size_t index = 0; index < nodes.size(); ++index) {
    const double expected_cost = total_work / get_capacity(index);
    const double share = nodes[index].share.partitions;
    costs.push_back(share == 0
                        ? expected_cost
                        : std::min(get_source_utilization(index) / share, kMaxPartitionCostRatio * expected_cost));
  }
  return costs;
}

double PredictUtilization(const MeasuredNode& node, const Utilization& utilization, double partition_cost,
                          const NodeShare& new_share) {
  return utilization.total + utilization.keyed * (new_share.key_groups / node.share.key_groups - 1) +
         partition_cost * (new_share.partitions - node.share.partitions);
}

std::vector<double> PlanKeyGroupFactors(const std::vector<MeasuredNode>& nodes,
                                        const std::vector<Utilization>& utilizations) {
  std::vector<double> factors;
  factors.reserve(nodes.size());
  for (size_t index = 0; index < nodes.size(); ++index)
    factors.push_back(nodes[index].key_group_factor / std::max(utilizations[index].total, kMinUtilization));
  const double median_factor = ComputeMedian(factors);
  for (size_t index = 0; index < nodes.size(); ++index) {
    const double previous = nodes[index].key_group_factor;
    const double level_factor = factors[index] / median_factor;
    const double factor =
        std::clamp(nodes[index].speed, std::min(previous, level_factor), std::max(previous, level_factor));
    factors[index] = AreSpeedsSimilar(factor, previous) ? previous
                     : AreSpeedsSimilar(factor, 1)      ? 1
                                                        : std::clamp(factor, kMinKeyGroupFactor, kMaxFactor);
  }
  return factors;
}

}  // namespace

double ComputeMedian(std::vector<double> values) {
  const auto median = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

std::vector<NodeShare> PlanFactors(const std::vector<MeasuredNode>& nodes,
                                   const std::vector<Utilization>& utilizations) {
  const std::vector<double> costs = EstimatePartitionCosts(nodes, utilizations);
  const std::vector<double> key_group_factors = PlanKeyGroupFactors(nodes, utilizations);
  double total_weight = 0;
  double total_key_group_weight = 0;
  for (size_t index = 0; index < nodes.size(); ++index) {
    total_weight += nodes[index].weight;
    total_key_group_weight += nodes[index].weight * key_group_factors[index];
  }
  // Finds the least common utilization at which the nodes read all partitions.
  std::vector<NodeShare> factors(nodes.size());
  double low_level = 0;
  double high_level = kMaxFactor;
  for (int iteration = 0; iteration < kBisectionCount; ++iteration) {
    const double level = std::midpoint(low_level, high_level);
    double partition_weight = 0;
    for (size_t index = 0; index < nodes.size(); ++index) {
      const MeasuredNode& node = nodes[index];
      const NodeShare without_partitions{node.weight * key_group_factors[index] / total_key_group_weight, 0};
      const double share =
          (level - PredictUtilization(node, utilizations[index], costs[index], without_partitions)) / costs[index];
      factors[index] = {key_group_factors[index],
                        std::clamp(share * total_weight / node.weight, kMinPartitionFactor, kMaxFactor)};
      partition_weight += node.weight * factors[index].partitions;
    }
    (partition_weight < total_weight ? low_level : high_level) = level;
  }
  return factors;
}

double PredictGain(const std::vector<MeasuredNode>& nodes, const std::vector<Utilization>& utilizations,
                   const std::vector<NodeShare>& new_shares) {
  const std::vector<double> costs = EstimatePartitionCosts(nodes, utilizations);
  double peak = kMinUtilization;
  double new_peak = kMinUtilization;
  for (size_t index = 0; index < nodes.size(); ++index) {
    peak = std::max(peak, utilizations[index].total);
    new_peak =
        std::max(new_peak, PredictUtilization(nodes[index], utilizations[index], costs[index], new_shares.at(index)));
  }
  return 1 - new_peak / peak;
}

}  // namespace lockstep
