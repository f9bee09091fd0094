#include "cluster/jobs/partition_discovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "checkpoint/manifest.h"
#include "cluster/jobs/input_validation.h"

namespace lockstep {
namespace {

// The end of a table's last partition has fired all its windows, so no partition can be added after that.
bool CanGrow(const Source& source, const proto::Manifest& manifest, int table_index) {
  const bool is_new_table =
      std::ranges::count(manifest.tables(), table_index, &proto::TablePartitions::table_index) == 0;
  if (manifest.checkpoint_id() == 0 || is_new_table) return true;
  return !source.IsBounded() &&
         (GetPartitions(manifest, table_index).empty() ||
          std::ranges::any_of(manifest.progress(), [&](const proto::PartitionProgress& progress) {
            return progress.table_index() == table_index && !progress.is_finished();
          }));
}

bool HasNewPartitions(const Source& source, const proto::Manifest& manifest, int table_index) {
  if (source.IsBounded() || !CanGrow(source, manifest, table_index)) return false;
  const std::vector<PartitionInfo> known = GetPartitions(manifest, table_index);
  return source.ListPartitions(known).size() > known.size();
}

// Returns nullptr unless the table is in append order.
const proto::TableProgress* FindAppendProgress(const proto::Manifest& manifest, int table_index) {
  const auto found = std::ranges::find_if(manifest.progress(), [&](const proto::PartitionProgress& progress) {
    return progress.table_index() == table_index && progress.append().has_table();
  });
  return found == manifest.progress().end() ? nullptr : &found->append().table();
}

int64_t GetAppendWatermark(const proto::Manifest& manifest, int table_index) {
  const proto::TableProgress* progress = FindAppendProgress(manifest, table_index);
  return progress == nullptr ? kMinWatermark : progress->watermark();
}

}  // namespace

void UpdatePartitions(const PhysicalPlan& plan, proto::Manifest& manifest) {
  if (manifest.is_final()) return;
  for (const auto& [table_index, source] : plan.connectors.sources) {
    std::vector<PartitionInfo> known;
    if (manifest.checkpoint_id() > 0 || source->KeepsFirstListing()) known = GetPartitions(manifest, table_index);
    std::vector<PartitionInfo> partitions;
    try {
      partitions = source->ListPartitions(known);
    } catch (const TransientError& error) {
      // In append order, each checkpoint that raises the table's watermark lists its partitions again.
      if (plan.connectors.sources.size() == 1 || FindAppendProgress(manifest, table_index) == nullptr) throw;
      spdlog::warn("table '{}' is unreachable; resuming with its known partitions: {}",
                   plan.logical_plan.tables[table_index]->name, error.what());
      continue;
    }
    if (!CanGrow(*source, manifest, table_index) && partitions.size() > known.size()) {
      spdlog::warn("table '{}': ignoring {} partitions that appeared after the job began, such as '{}'",
                   plan.logical_plan.tables[table_index]->name, partitions.size() - known.size(),
                   partitions.back().name);
      partitions.resize(known.size());
    }
    SetPartitions(manifest, table_index, partitions);
  }
  ValidateConsumedInput(plan, manifest);
}

bool HasNewPartitions(const PhysicalPlan& plan, const proto::Manifest& manifest) {
  return std::ranges::any_of(plan.connectors.sources,
                             [&](const auto& item) { return HasNewPartitions(*item.second, manifest, item.first); });
}

bool HasPassedNewPartitions(const PhysicalPlan& plan, const proto::Manifest& previous,
                            const proto::Manifest& checkpoint) {
  return std::ranges::any_of(plan.connectors.sources, [&](const auto& item) {
    const auto& [table_index, source] = item;
    return GetAppendWatermark(checkpoint, table_index) > GetAppendWatermark(previous, table_index) &&
           HasNewPartitions(*source, checkpoint, table_index);
  });
}

}  // namespace lockstep
