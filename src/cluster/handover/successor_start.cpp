#include "cluster/handover/successor_start.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "checkpoint/manifest.h"
#include "checkpoint/plan_identity.h"
#include "checkpoint/query_records.h"
#include "connectors/source_offsets.h"
#include "plan/lookback.h"
#include "replay/unread_input.h"

namespace lockstep {
namespace {

// Returns the partitions of the predecessor's table with `table_index`, each starting at its next offset.
std::vector<PartitionInfo> AdvanceTable(const proto::Manifest& predecessor, int table_index,
                                        const SourceOffsets& offsets) {
  return offsets.AdvancePartitions(GetPartitions(predecessor, table_index), GetResumeOffsets(predecessor, table_index));
}

// Likewise for all its tables. Those of the table `table_name` come first.
std::vector<PartitionInfo> ListRemainingPartitions(const proto::Manifest& predecessor, const std::string& table_name,
                                                   const SourceOffsets& offsets) {
  std::vector<PartitionInfo> partitions;
  for (const proto::PlanIdentity::Table& table : predecessor.identity().tables()) {
    const std::vector<PartitionInfo> remaining = AdvanceTable(predecessor, table.table_index(), offsets);
    partitions.insert(table.name() == table_name ? partitions.begin() : partitions.end(), remaining.begin(),
                      remaining.end());
  }
  return partitions;
}

// Returns, by index of each Kafka table of `plan`, that of a predecessor's table with the same topic options.
std::map<int, int> MatchTables(const proto::Manifest& predecessor, const PhysicalPlan& plan) {
  std::map<int, int> earlier_indexes;
  const proto::PlanIdentity identity = ComputePlanIdentity(plan);
  for (const proto::PlanIdentity::Table& table : identity.tables()) {
    const auto source = plan.connectors.sources.find(table.table_index());
    if (source == plan.connectors.sources.end() || source->second->GetOffsets() == nullptr) continue;
    for (const proto::PlanIdentity::Table& earlier : predecessor.identity().tables()) {
      if (earlier.location_hash() != table.location_hash() || GetPartitions(predecessor, earlier.table_index()).empty())
        continue;
      if (earlier.name() == table.name() || !earlier_indexes.contains(table.table_index())) {
        earlier_indexes[table.table_index()] = earlier.table_index();
      }
    }
  }
  return earlier_indexes;
}

void CheckUnreadInput(const proto::Manifest& predecessor, const PhysicalPlan& plan) {
  // The tables of which no watermark shows how far they have been read.
  std::set<int> earlier_indexes;
  for (const proto::PlanIdentity::Query& query : predecessor.identity().queries()) {
    for (const int table_index : query.source_indexes()) {
      const auto is_unfinished = [&](const proto::PartitionProgress& progress) {
        return progress.table_index() == table_index && !progress.is_finished();
      };
      if (!query.is_stateful() || predecessor.is_final() ||
          std::ranges::none_of(predecessor.progress(), is_unfinished)) {
        earlier_indexes.insert(table_index);
      }
    }
  }
  std::map<int, std::vector<PartitionInfo>> remaining_partitions;
  for (const auto& [table_index, earlier_index] : MatchTables(predecessor, plan)) {
    if (!earlier_indexes.contains(earlier_index)) continue;
    remaining_partitions[table_index] =
        AdvanceTable(predecessor, earlier_index, *plan.connectors.sources.at(table_index)->GetOffsets());
  }
  const std::optional<std::string> cause = FindUnreadInput(plan.logical_plan, plan.connectors, remaining_partitions);
  if (!cause) return;
  throw PlanError(
      "the predecessor's windows up to the boundary may be partial: {}. {}. To accept them as they are, omit "
      "--predecessor",
      *cause,
      predecessor.is_final() ? "Repeat the command once the input has passed the boundary. If a record is unread, "
                               "compute those windows again with a job that has a new store, new sinks and no "
                               "--predecessor, and name that job as the predecessor"
                             : "Resume that job, and stop it once it has read past the boundary");
}

std::string DescribeEndOffsets(const proto::Manifest& predecessor, const PhysicalPlan& plan) {
  std::map<std::string, std::string> offsets_by_topic;
  for (const auto& [table_index, source] : plan.connectors.sources) {
    const std::shared_ptr<SourceOffsets> offsets = source->GetOffsets();
    offsets_by_topic.merge(offsets->FormatStartOffsets(
        ListRemainingPartitions(predecessor, plan.logical_plan.tables[table_index]->name, *offsets)));
  }
  std::string text;
  for (const auto& [topic, offsets] : offsets_by_topic) text += fmt::format("; topic '{}': '{}'", topic, offsets);
  return text;
}

// Returns the watermark at which every window that ends at or before the local time `boundary` has been emitted.
int64_t ComputeMaxBoundaryWatermark(int64_t boundary, const PhysicalPlan& plan) {
  int64_t watermark = kMinWatermark;
  for (const auto& [table_index, source] : plan.connectors.sources) {
    const TableDefinition& table = *plan.logical_plan.tables[table_index];
    if (table.event_time) watermark = std::max(watermark, ComputeBoundaryWatermark(table, boundary));
  }
  return watermark;
}

void CheckBoundaryIsReached(const proto::Manifest& predecessor, const PhysicalPlan& plan) {
  const int64_t boundary_watermark = ComputeMaxBoundaryWatermark(plan.logical_plan.window_end_bounds.after, plan);
  LOCKSTEP_CHECK(!predecessor.pending().empty(), "checkpoint {} has no watermarks", predecessor.checkpoint_id());
  const std::map<int, int> earlier_indexes = MatchTables(predecessor, plan);
  const auto is_matched = [&](int table_index) {
    return std::ranges::count(std::views::values(earlier_indexes), table_index) != 0;
  };
  for (int query_index = 0; query_index < predecessor.spec().queries_size(); ++query_index) {
    if (GetSavedWatermark(predecessor, query_index) >= boundary_watermark) continue;
    // A query without state has no watermark, so CheckUnreadInput decides.
    const proto::PlanIdentity::Query& query = predecessor.identity().queries(query_index);
    if (!query.is_stateful() && !query.source_indexes().empty() &&
        std::ranges::all_of(query.source_indexes(), is_matched))
      continue;
    throw PlanError(
        "the predecessor's query of '{}' has not emitted every window up to its 'lockstep.window-end.until'; resume "
        "that job, and stop it once `lockstep status` shows every sink complete through that time",
        query.sink_name());
  }
}

void CheckPositionsSuffice(const proto::Manifest& predecessor, const PhysicalPlan& plan) {
  for (const auto& [table_index, source] : plan.connectors.sources) {
    if (source->GetOffsets() != nullptr) continue;
    const TableDefinition& table = *plan.logical_plan.tables[table_index];
    throw PlanError(table.location,
                    "the predecessor has finished, and table '{}' has no offsets at which to continue; run a job "
                    "over the new input without --predecessor",
                    table.name);
  }
  const proto::PlanIdentity identity = ComputePlanIdentity(plan);
  for (const proto::PlanIdentity::Query& query : identity.queries()) {
    if (!query.is_stateful()) continue;
    throw PlanError(
        "the predecessor has finished, which has emitted its open windows and discarded its state, so the query of "
        "'{}' would emit partial results. Divide the windows with equal values of 'lockstep.window-end.until' in the "
        "predecessor and 'lockstep.window-end.after' in this job. To process only the later records instead, omit "
        "--predecessor and start at 'specific-offsets'{}",
        query.sink_name(), DescribeEndOffsets(predecessor, plan));
  }
}

}  // namespace

SuccessorStart ChooseSuccessorStart(const proto::Manifest& predecessor, const PhysicalPlan& plan) {
  if (GetWindowEndBounds(predecessor.identity()).until == plan.logical_plan.window_end_bounds.after) {
    CheckBoundaryIsReached(predecessor, plan);
    CheckUnreadInput(predecessor, plan);
    return SuccessorStart::kReplayLookback;
  }
  if (!predecessor.is_final()) return SuccessorStart::kInheritState;
  CheckPositionsSuffice(predecessor, plan);
  return SuccessorStart::kInheritPositions;
}

void InheritPositions(const proto::Manifest& predecessor, const PhysicalPlan& plan, proto::Manifest& manifest) {
  LOCKSTEP_CHECK(manifest.checkpoint_id() == 0, "the successor has checkpoint {}", manifest.checkpoint_id());
  const std::map<int, int> earlier_indexes = MatchTables(predecessor, plan);
  for (const auto& [table_index, source] : plan.connectors.sources) {
    const TableDefinition& table = *plan.logical_plan.tables[table_index];
    const std::shared_ptr<SourceOffsets> offsets = source->GetOffsets();
    try {
      SetPartitions(
          manifest, table_index,
          earlier_indexes.contains(table_index)
              ? source->ListContinuingPartitions(AdvanceTable(predecessor, earlier_indexes.at(table_index), *offsets))
              : source->ListInheritingPartitions(ListRemainingPartitions(predecessor, table.name, *offsets)));
    } catch (const JobError& error) {
      throw PlanError(table.location, "{}", error.what());
    }
  }
}

}  // namespace lockstep
