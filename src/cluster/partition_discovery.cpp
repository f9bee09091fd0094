#include "cluster/partition_discovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "checkpoint/manifest.h"

namespace lockstep {

void UpdatePartitions(const PhysicalPlan& plan, proto::Manifest& manifest) {
  if (manifest.is_final()) return;
  for (const auto& [table_index, source] : plan.connectors.sources) {
    const bool is_started = manifest.checkpoint_id() > 0;
    std::vector<PartitionInfo> known;
    if (is_started || !source->IsBounded()) known = GetPartitions(manifest, table_index);
    std::vector<PartitionInfo> partitions = source->ListPartitions(known);
    if (is_started && source->IsBounded() && partitions.size() > known.size()) {
      spdlog::warn("table '{}': ignoring {} partitions that appeared after the job began, such as '{}'",
                   plan.logical_plan.tables[table_index]->name, partitions.size() - known.size(),
                   partitions.back().name);
      partitions.resize(known.size());
    }
    SetPartitions(manifest, table_index, partitions);
  }
}

bool HasNewPartitions(const PhysicalPlan& plan, const proto::Manifest& manifest) {
  return std::ranges::any_of(plan.connectors.sources, [&](const auto& item) {
    const auto& [table_index, source] = item;
    if (source->IsBounded()) return false;
    const std::vector<PartitionInfo> known = GetPartitions(manifest, table_index);
    return source->ListPartitions(known).size() > known.size();
  });
}

}  // namespace lockstep
