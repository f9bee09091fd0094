#pragma once

#include <string>

#include "checkpoint/checkpoint.pb.h"
#include "store/object_store.h"

// A savepoint is a copy of one checkpoint, with its unpublished output and its overrides, that no job changes or
// deletes. All functions block, copy in bounded memory, and throw JobError for missing or corrupt objects.
namespace lockstep {

// Copies the last checkpoint of the job, which may be running, to the empty `destination`.
proto::Savepoint CreateSavepoint(ObjectStore& store, const std::string& job_name, ObjectStore& destination);

proto::Savepoint ReadSavepoint(ObjectStore& savepoint_store);

// Copies the savepoint's objects into a job's `store`, and returns it with the keys that they have there.
proto::Savepoint ImportSavepoint(ObjectStore& savepoint_store, ObjectStore& store);

}  // namespace lockstep
