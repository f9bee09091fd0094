#pragma once

#include <cstdint>
#include <functional>
#include <random>
#include <string>

#include "checkpoint/checkpoint.pb.h"
#include "cluster/jobs/job_id_reservations.h"
#include "job_change/change_report.h"
#include "physical/physical_plan.h"
#include "store/object_store.h"

// Turns a job into a record for the log. Functions that take a store block, and throw PlanError to refuse the job.
namespace lockstep {

// The name of the only job in a store of `lockstep run`.
inline constexpr const char* kRunJobName = "job";

// Throws PlanError unless `name` consists of 1 to 64 letters, digits, '-', '_' and '.'.
void CheckJobName(const std::string& name);

// Returns the job's record in `entry`, or a new one with a random id.
proto::JobRecord FindOrCreateRecord(const proto::LogEntry& entry, const std::string& name, std::mt19937_64& random);

struct Admission {
  proto::JobRecord record;
  ChangeReport changes;
  std::string warning;  // For the submitter, or empty.
};

// Writes a manifest with `spec` and the job's last checkpoint or savepoint, if any, under `manifest_key`, and returns
// `record` ready to run from it. A finished job is returned unchanged, and a refusal changes no job. The job's
// predecessor, if any, is retired on return. The caller
// releases the job's `reservations` once the record is durable or the call has failed.
Admission AdmitJob(ObjectStore& store, const proto::JobRecord& record, const proto::JobSpec& spec,
                   const PhysicalPlan& plan, const std::string& manifest_key, JobIdReservations& reservations);

// Whether the admission of `spec` may leave objects for CollectPendingImport.
bool MayImportCheckpoint(const proto::JobRecord& record, const proto::JobSpec& spec);

// As AdmitJob, for the edit of ComputeVersionRemoval.
Admission AdmitVersionRemoval(ObjectStore& store, proto::JobRecord record, const PhysicalPlan& running_plan,
                              const std::string& manifest_key);

// Returns what admitting the job would change if it had stopped at its last checkpoint. Writes nothing.
DryRunReport PreviewAdmission(ObjectStore& store, proto::JobSpec spec, const PhysicalPlan& plan);

// Makes the store that of a new invocation of `lockstep run`, which fences an earlier one, and lets its nodes start a
// term at once. Returns the new entry, or the current one, with nothing written, if the job has finished.
// `announce_changes` runs before each attempt to store the changes, so that a crash cannot leave them unannounced.
proto::LogEntry TakeOverStore(ObjectStore& store, const proto::JobSpec& spec, const PhysicalPlan& plan,
                              std::mt19937_64& random,
                              const std::function<void(const ChangeReport&)>& announce_changes);

}  // namespace lockstep
