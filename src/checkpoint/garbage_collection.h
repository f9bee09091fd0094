#pragma once

#include <cstdint>
#include <set>
#include <string>

#include "store/object_store.h"

// Deletes what a saved checkpoint has made unreachable. A later checkpoint refers only to objects of the saved one and
// to objects with greater keys, so the calls are safe however late they run. They block.
namespace lockstep {

// Deletes the shard's parts up to `checkpoint_id` of `attempt_id`, and of earlier attempts, except `referenced_keys`.
// Returns the number of objects that remain.
size_t DeleteUnreferencedParts(ObjectStore& store, const std::string& job_id, int shard_index, uint64_t attempt_id,
                               uint64_t checkpoint_id, const std::set<std::string>& referenced_keys);

// For a job whose log entry says that it has finished.
void DeleteAllParts(ObjectStore& store, const std::string& job_id);

// `manifest_key` must be that of a checkpoint which the log refers to, or has referred to.
void DeleteManifestsBefore(ObjectStore& store, const std::string& job_id, const std::string& manifest_key);

}  // namespace lockstep
