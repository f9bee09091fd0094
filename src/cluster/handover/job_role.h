#pragma once

#include "checkpoint/checkpoint.pb.h"
#include "physical/physical_plan.h"

// A trial has no effect on a production job: it retires none, commits no offsets, and writes none of its sinks.
namespace lockstep {

// Throws PlanError unless the job `record`, whose last checkpoint is `checkpoint_id`, may take the role of `spec`.
void CheckRoleChange(const proto::JobRecord& record, uint64_t checkpoint_id, const proto::JobSpec& spec);

// Throws PlanError if `spec` would continue a trial of another job as a production job, without retiring that other
// job.
void CheckPredecessorRole(const proto::JobRecord& predecessor, const proto::JobSpec& spec);

// Records which paths and topics the trial `record` must never write, since it has the id of their owner `original`.
void RecordOriginalLocations(const proto::Savepoint& original, proto::JobRecord& record);

// Throws PlanError if `record` is a trial of a copied checkpoint, and `plan` has a sink of the original job.
// `manifest` has been changed to `plan`.
void CheckTrialSinks(const proto::JobRecord& record, const PhysicalPlan& plan, const proto::Manifest& manifest);

}  // namespace lockstep
