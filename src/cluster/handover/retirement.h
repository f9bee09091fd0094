#pragma once

#include <string>

#include "checkpoint/checkpoint.pb.h"
#include "common/error.h"
#include "store/object_store.h"

// A job is retired once its record names a successor. The successor writes that log entry itself, in the term of the
// store's leader, so the log orders a retirement with every resume and every other retirement.
//
// Invariant: a retired job is inactive, and has the manifest that its only successor has read.
namespace lockstep {

// Returns "job 'NAME' of store 'LOCATION'".
std::string DescribeJob(const proto::JobReference& job);

// Returns the refusal to run, or to succeed, the retired job `record`.
PlanError MakeRetiredJobError(const proto::JobRecord& record);

// Retires the inactive job `predecessor`, as read from `store`. The call may be repeated with the same `successor`.
// Throws PlanError if the job has been resumed since, or has another successor. Blocks.
void RetireJob(ObjectStore& store, const proto::JobRecord& predecessor, const proto::JobReference& successor);

// For a leader whose append has failed. If only retirements separate `latest_entry` from its own entries, copies them
// into its state `leader_entry` and returns true. Returns false if it is fenced, or has resumed a retired job.
// A job whose deletion has lost to its retirement gets its record back.
bool MergeRetirements(const proto::LogEntry& latest_entry, proto::LogEntry& leader_entry);

}  // namespace lockstep
