#include "cluster/jobs/assignment.h"

#include <algorithm>
#include <numeric>

#include "checkpoint/manifest.h"

namespace lockstep {
namespace {

// Even an empty partition costs fetch requests, and may become busy.
constexpr double kMinShareOfMeanWeight = 0.05;

double SumWeights(const std::vector<double>& weights) { return std::accumulate(weights.begin(), weights.end(), 0.0); }

// The result sums to about 1, because the weights of different tables have different units.
std::vector<double> EstimatePartitionWeights(const proto::Manifest& manifest, const proto::TablePartitions& table,
                                             bool is_bounded) {
  std::vector<double> weights(table.partitions_size());
  for (const proto::PartitionProgress& progress : manifest.progress()) {
    if (is_bounded || progress.table_index() != table.table_index()) continue;
    weights.at(progress.partition_index()) += static_cast<double>(progress.row_count());
  }
  if (SumWeights(weights) == 0) std::ranges::transform(table.partitions(), weights.begin(), &proto::Partition::weight);
  const double total_weight = SumWeights(weights);
  for (double& weight : weights) {
    weight = std::max(total_weight > 0 ? weight / total_weight : 0, kMinShareOfMeanWeight / weights.size());
  }
  return weights;
}

}  // namespace

std::vector<uint32_t> AssignPartitions(const std::vector<double>& partition_weights,
                                       const std::vector<double>& node_weights, std::vector<double>& node_loads) {
  std::vector<size_t> order(partition_weights.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(), [&](size_t index) { return partition_weights[index]; });
  std::vector<uint32_t> node_indexes(partition_weights.size());
  for (const size_t partition : order) {
    const auto get_finish_time = [&](size_t node) {
      return (node_loads[node] + partition_weights[partition]) / node_weights[node];
    };
    // Ties go to the last node, so that the leader does not get the busiest partition.
    size_t best_node = node_weights.size() - 1;
    for (size_t node = best_node; node-- > 0;) {
      if (get_finish_time(node) < get_finish_time(best_node)) best_node = node;
    }
    node_indexes[partition] = best_node;
    node_loads[best_node] += partition_weights[partition];
  }
  return node_indexes;
}

std::vector<uint32_t> AssignKeyGroups(const std::vector<double>& node_weights) {
  const double total_weight = SumWeights(node_weights);
  const auto divisible_count = static_cast<double>(kKeyGroupCount - node_weights.size());
  std::vector<uint32_t> ends;
  double weight_sum = 0;
  for (const double weight : node_weights) {
    weight_sum += weight;
    ends.push_back(ends.size() + 1 + static_cast<uint32_t>(divisible_count * weight_sum / total_weight));
  }
  ends.back() = kKeyGroupCount;
  return ends;
}

void AssignWork(const PhysicalPlan& plan, const proto::Manifest& manifest, const proto::View& view,
                proto::StartAttempt& start) {
  std::vector<double> node_weights;
  for (const proto::Member& member : view.members()) node_weights.push_back(member.weight());
  for (const uint32_t end : AssignKeyGroups(node_weights)) start.add_key_group_ends(end);

  std::vector<double> node_loads(node_weights.size());
  for (const proto::TablePartitions& table : manifest.tables()) {
    const bool is_bounded = plan.connectors.sources.at(table.table_index())->IsBounded();
    const std::vector<uint32_t> node_indexes =
        AssignPartitions(EstimatePartitionWeights(manifest, table, is_bounded), node_weights, node_loads);
    proto::StartAttempt::Table& assigned = *start.add_tables();
    assigned.set_table_index(table.table_index());
    assigned.mutable_node_indexes()->Add(node_indexes.begin(), node_indexes.end());
  }
}

Assignment DecodeAssignment(const proto::StartAttempt& start, const proto::Manifest& manifest) {
  Assignment assignment;
  uint32_t begin = 0;
  for (const uint32_t end : start.key_group_ends()) assignment.key_groups.push_back({std::exchange(begin, end), end});
  for (const proto::StartAttempt::Table& table : start.tables()) {
    std::vector<PartitionInfo> partitions = GetPartitions(manifest, table.table_index());
    LOCKSTEP_CHECK(std::ssize(partitions) == table.node_indexes_size(), "{} partitions have {} owners",
                   partitions.size(), table.node_indexes_size());
    std::vector<AssignedPartition>& assigned = assignment.partitions[table.table_index()];
    for (int index = 0; index < table.node_indexes_size(); ++index) {
      assigned.push_back({std::move(partitions[index]), static_cast<int>(table.node_indexes(index))});
    }
  }
  for (const proto::PartitionProgress& progress : manifest.progress()) {
    if (progress.append().table().propagates_idleness()) assignment.propagating_tables.insert(progress.table_index());
  }
  return assignment;
}

}  // namespace lockstep
