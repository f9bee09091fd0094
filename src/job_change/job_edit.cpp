#include "job_change/job_edit.h"

#include <set>

#include "checkpoint/audit_trail.h"
#include "checkpoint/plan_identity.h"
#include "job_change/due_results.h"
#include "job_change/job_change.h"
#include "job_change/ordered_results.h"
#include "job_change/plan_continuation.h"
#include "job_change/sink_change.h"
#include "replay/input_checks.h"

namespace lockstep {
namespace {

void VerifyQueryIds(const JobEdit& edit) {
  const proto::JobSpec& spec = edit.manifest.spec();
  std::set<QueryId> ids;
  for (const proto::QueryRecord& query : spec.queries()) ids.insert(query.id());
  LOCKSTEP_CHECK(ids.size() == edit.plan.logical_plan.queries.size() && *ids.rbegin() < spec.next_query_id(),
                 "{} queries have {} distinct ids, which must be below {}", edit.plan.logical_plan.queries.size(),
                 ids.size(), spec.next_query_id());
  const QueryId first_new_id = edit.manifest.before_change().spec().next_query_id();
  for (const QueryChange& change : edit.changes) {
    const bool has_new_state = change.effect == "added" || change.effect == "replaced";
    LOCKSTEP_CHECK(
        (change.query_id >= first_new_id) == has_new_state && !ids.contains(change.discarded_query_id.value_or(-1)),
        "the {} query of '{}' has id {}, and new ids start at {}", change.effect, change.sink_name,
        change.query_id.value_or(-1), first_new_id);
  }
}

}  // namespace

JobEdit ComputeJobEdit(ObjectStore& store, const proto::JobRecord& record, proto::Manifest manifest,
                       proto::JobSpec spec, const PhysicalPlan& submitted_plan, bool assumes_clean_stop) {
  PhysicalPlan plan = DefineJob(submitted_plan, manifest, spec);
  const AuditReader read_audit = [&](const auto& consume) {
    ReadAuditTrail(store, record.job_id(), manifest, consume);
  };
  const bool has_failed = record.state() == proto::JobRecord::FAILED;
  const int64_t saved_boundary = GetWindowEndBounds(manifest.identity()).after;
  ChangeReport changes = ApplyJobToManifest(std::move(spec), plan, record.is_drained() || assumes_clean_stop,
                                            has_failed, read_audit, manifest);
  CheckNewSinkInputs(plan, manifest);
  PinInputStarts(plan.logical_plan, plan.connectors, manifest);
  CheckMovedCutover(plan.logical_plan, plan.connectors, manifest, saved_boundary);
  if (!assumes_clean_stop) {
    ProtectDueResults(store, plan, has_failed, manifest, changes);
    ProtectOrderedResults(store, plan, manifest);
  }
  JobEdit edit{std::move(plan), std::move(manifest), std::move(changes)};
  VerifyQueryIds(edit);
  return edit;
}

}  // namespace lockstep
