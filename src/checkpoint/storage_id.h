#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "checkpoint/checkpoint.pb.h"

// A job's storage id is part of the key of each object that it has in its store. Each import of a checkpoint, for a
// restore, a successor or a trial, takes a new one (journal/bug-515-storage-ids.md).
//
// Invariant: the checkpoints under one storage id form a single chain, and an id that has left the log never returns.
// A job refers to, and deletes, only objects under its own id. It reads no others but its `inherited_trails`.
namespace lockstep {

inline const std::string& GetStorageId(const proto::JobRecord& job) {
  return job.storage_id().empty() ? job.job_id() : job.storage_id();
}

// Returns the job's inherited trails and then its own, each limited to `last_checkpoint_id`.
inline std::vector<proto::TrailRange> ListTrailRanges(const proto::JobRecord& job, uint64_t last_checkpoint_id) {
  std::vector<proto::TrailRange> ranges(job.inherited_trails().begin(), job.inherited_trails().end());
  for (proto::TrailRange& range : ranges) {
    range.set_last_checkpoint_id(std::min(range.last_checkpoint_id(), last_checkpoint_id));
  }
  proto::TrailRange& own_range = ranges.emplace_back();
  own_range.set_storage_id(GetStorageId(job));
  own_range.set_last_checkpoint_id(last_checkpoint_id);
  if (job.has_predecessor()) {
    *own_range.mutable_predecessor() = job.predecessor();
    own_range.set_restored_checkpoint_id(job.restored_checkpoint_id());
    own_range.set_restored_manifest_key(job.restored_manifest_key());
  }
  return ranges;
}

}  // namespace lockstep
