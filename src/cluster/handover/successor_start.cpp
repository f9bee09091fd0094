#include "cluster/handover/successor_start.h"

#include "checkpoint/manifest.h"
#include "checkpoint/plan_identity.h"
#include "cluster/handover/boundary_checks.h"
#include "cluster/handover/predecessor_positions.h"
#include "connectors/log_partition.h"
#include "connectors/source_offsets.h"

namespace lockstep {
namespace {

std::string DescribeEndOffsets(const proto::Manifest& predecessor, const PhysicalPlan& plan) {
  std::map<std::string, std::string> offsets_by_topic;
  for (const auto& [table_index, source] : plan.connectors.sources) {
    const std::shared_ptr<SourceOffsets> offsets = source->GetOffsets();
    offsets_by_topic.merge(offsets->FormatStartOffsets(MatchRemainingInput(predecessor, plan, table_index).partitions));
  }
  std::string text;
  for (const auto& [topic, offsets] : offsets_by_topic) text += fmt::format("; topic '{}': '{}'", topic, offsets);
  return text;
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
    CheckBoundaryHandover(predecessor, plan);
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
    const RemainingInput input = MatchRemainingInput(predecessor, plan, table_index);
    const std::vector<PartitionInfo> partitions = ListRemainingInput(table, *source, input);
    for (const PartitionInfo& partition : partitions) {
      const auto conflict = input.conflicting_table_names.find(GetTopicKey(partition));
      if (conflict == input.conflicting_table_names.end()) continue;
      throw PlanError(
          table.location,
          "table '{}' could continue the predecessor's table '{}' or '{}', which have ended at different "
          "offsets. Give each query the sink name that it had there and a table of its own, or give this "
          "table the name of the one that it continues. Tables that share a sink need their earlier names, and "
          "two OPTIONS hints on one table count as one name",
          table.name, conflict->second.first, conflict->second.second);
    }
    SetPartitions(manifest, table_index, partitions);
  }
}

}  // namespace lockstep
