#include "cluster/handover/successor_start.h"

#include <algorithm>

#include "checkpoint/manifest.h"
#include "checkpoint/plan_identity.h"
#include "connectors/source_offsets.h"

namespace lockstep {
namespace {

// Returns the predecessor's partitions, each starting at its next offset. Those of the table `table_name` come first.
std::vector<PartitionInfo> ListRemainingPartitions(const proto::Manifest& predecessor, const std::string& table_name,
                                                   const SourceOffsets& offsets) {
  std::vector<PartitionInfo> partitions;
  for (const proto::PlanIdentity::Table& table : predecessor.identity().tables()) {
    const std::vector<PartitionInfo> remaining = offsets.AdvancePartitions(
        GetPartitions(predecessor, table.table_index()), GetResumeOffsets(predecessor, table.table_index()));
    partitions.insert(table.name() == table_name ? partitions.begin() : partitions.end(), remaining.begin(),
                      remaining.end());
  }
  return partitions;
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
int64_t ComputeBoundaryWatermark(int64_t boundary, const PhysicalPlan& plan) {
  int64_t watermark = kMinWatermark;
  for (const auto& [table_index, source] : plan.connectors.sources) {
    const TableDefinition& table = *plan.logical_plan.tables[table_index];
    if (!table.event_time) continue;
    const bool is_instant = table.event_time->type.kind == TypeKind::kTimestampLtz;
    watermark = std::max(watermark, is_instant ? table.time_zone.ToTimerInstant(boundary - 1) : boundary - 1);
  }
  return watermark;
}

void CheckBoundaryIsReached(const proto::Manifest& predecessor, const PhysicalPlan& plan) {
  const int64_t boundary_watermark = ComputeBoundaryWatermark(plan.logical_plan.window_end_bounds.after, plan);
  LOCKSTEP_CHECK(!predecessor.pending().empty(), "checkpoint {} has no watermarks", predecessor.checkpoint_id());
  const auto& watermarks = predecessor.pending().rbegin()->query_watermarks();
  for (int query_index = 0; query_index < watermarks.size(); ++query_index) {
    if (watermarks[query_index] >= boundary_watermark) continue;
    throw PlanError(
        "the predecessor's query of '{}' has not emitted every window up to its 'lockstep.window-end.until'; resume "
        "that job, and stop it once `lockstep status` shows every sink complete through that time",
        predecessor.identity().queries(query_index).sink_name());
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
    return SuccessorStart::kReplayLookback;
  }
  if (!predecessor.is_final()) return SuccessorStart::kInheritState;
  CheckPositionsSuffice(predecessor, plan);
  return SuccessorStart::kInheritPositions;
}

void InheritPositions(const proto::Manifest& predecessor, const PhysicalPlan& plan, proto::Manifest& manifest) {
  LOCKSTEP_CHECK(manifest.checkpoint_id() == 0, "the successor has checkpoint {}", manifest.checkpoint_id());
  for (const auto& [table_index, source] : plan.connectors.sources) {
    const TableDefinition& table = *plan.logical_plan.tables[table_index];
    const std::vector<PartitionInfo> remaining =
        ListRemainingPartitions(predecessor, table.name, *source->GetOffsets());
    try {
      SetPartitions(manifest, table_index, source->ListInheritingPartitions(remaining));
    } catch (const JobError& error) {
      throw PlanError(table.location, "{}", error.what());
    }
  }
}

}  // namespace lockstep
