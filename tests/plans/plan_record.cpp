#include "plans/plan_record.h"

#include "checkpoint/plan_identity.h"
#include "checkpoint/stored_message.h"
#include "physical/query_nodes.h"
#include "sql/compile_job.h"

namespace lockstep {

PhysicalPlan PlanJobSpec(const proto::JobSpec& spec) {
  LogicalPlan plan = CompileJob(spec.sql(), {.verifies_passes = true});
  JobConnectors connectors = CreateConnectors(plan, "/job");
  return CreatePhysicalPlan(std::move(plan), std::move(connectors), GetPlannerOptions(spec));
}

void SetVersion1Hashes(const PhysicalPlan& plan, proto::PlanIdentity& identity) {
  const PlannerOptions options{.reference_fraction = plan.options.reference_fraction,
                               .signature_scheme = &kVersion1Scheme,
                               .uses_version1_operators = true};
  const PhysicalPlan old_plan = CreatePhysicalPlan(plan.logical_plan, plan.connectors, options);
  identity.clear_version1_state_id_hashes();
  for (int index = 0; index < identity.queries_size(); ++index) {
    identity.mutable_queries(index)->set_version1_signature_hash(
        ComputeChecksum(plan.logical_plan.queries.at(index).version1_signature));
    for (const StateName& name : ListQueryStateNames(old_plan, index)) {
      identity.add_version1_state_id_hashes(ComputeChecksum(name.state_id));
    }
  }
}

}  // namespace lockstep
