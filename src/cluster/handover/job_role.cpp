#include "cluster/handover/job_role.h"

#include <algorithm>

#include "cluster/handover/retirement.h"

namespace lockstep {

void CheckRoleChange(const proto::JobRecord& record, uint64_t checkpoint_id, const proto::JobSpec& spec) {
  if (spec.role() == record.role()) return;
  const bool is_trial = record.role() == proto::TRIAL;
  if (record.has_predecessor()) {
    throw PlanError("job '{}' is {} of {}; resume it {} --trial, or start another job in a new store", record.name(),
                    is_trial ? "a trial" : "the successor", DescribeJob(record.predecessor()),
                    is_trial ? "with" : "without");
  }
  if (checkpoint_id == 0 || spec.allows_changes()) return;
  throw PlanError("job '{}' is {} trial; resume it {} --trial, or change its role with --allow-changes", record.name(),
                  is_trial ? "a" : "not a", is_trial ? "with" : "without");
}

void CheckTrialSinks(const proto::JobRecord& record, const PhysicalPlan& plan, const proto::Manifest& manifest) {
  if (record.role() != proto::TRIAL || record.restored_manifest_key().empty() ||
      manifest.checkpoint_id() != record.restored_checkpoint_id()) {
    return;
  }
  for (const auto& [table_index, sink] : plan.connectors.sinks) {
    if (!sink->GetProperties().keeps_rows || std::ranges::count(manifest.new_sink_indexes(), table_index) != 0)
      continue;
    const TableDefinition& table = *plan.logical_plan.tables[table_index];
    throw PlanError(table.location,
                    "a trial must not write the sink `{}` of the job that it copies; give the sink a new path or "
                    "topic, and add --allow-changes",
                    table.name);
  }
}

}  // namespace lockstep
