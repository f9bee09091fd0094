#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "store/object_store.h"

// A node that crashes in a job's work says so in the store, and the leader fails a job that keeps doing that. A node
// that is killed writes nothing. These functions block.
namespace lockstep {

// `description` names the node and the cause.
void WriteCrashReport(ObjectStore& store, uint64_t admission_id, uint64_t node_id, int64_t wall_time_ms,
                      const std::string& description);

// Returns the error of each job that has ended two nodes within the last hour, by admission id. Deletes older reports.
std::map<uint64_t, std::string> FindCrashingJobs(ObjectStore& store, int64_t wall_time_ms);

}  // namespace lockstep
