#pragma once

#include "checkpoint/checkpoint.pb.h"
#include "job_change/change_report.h"
#include "physical/physical_plan.h"
#include "store/object_store.h"

namespace lockstep {

// What a submission does to a job at one checkpoint. An admission, a restore, a handover and a dry run all compute this
// value; it takes effect when a log entry names its manifest.
struct JobEdit {
  PhysicalPlan plan;         // With the job's table ids and the stored plans of its unchanged queries.
  proto::Manifest manifest;  // The checkpoint with the new definition.
  ChangeReport changes;
};

// `record` and `manifest` are those of the job in `store`; the manifest is empty for a new job. `submitted_plan` is
// what the SQL of `spec` compiles to as a new job. With `assumes_clean_stop`, it omits the refusals that a stop at the
// manifest's checkpoint would end. Writes nothing, and blocks. Throws PlanError if it refuses the edit.
JobEdit ComputeJobEdit(ObjectStore& store, const proto::JobRecord& record, proto::Manifest manifest,
                       proto::JobSpec spec, const PhysicalPlan& submitted_plan, bool assumes_clean_stop = false);

// Returns the edit that only takes the finished versions (version_switch.h) out of the job's `running_plan`. Otherwise
// as above.
JobEdit ComputeVersionRemoval(ObjectStore& store, const proto::JobRecord& record, proto::Manifest manifest,
                              const PhysicalPlan& running_plan);

}  // namespace lockstep
