#pragma once

#include <memory>
#include <vector>

#include "checkpoint/checkpoint.pb.h"
#include "store/object_store.h"

namespace lockstep {

// The part of a job's audit trail that has stayed in the store of a predecessor.
struct PredecessorTrail {
  std::shared_ptr<ObjectStore> store;
  proto::JobRecord record;     // Only with the storage id and the inherited trails.
  proto::Manifest checkpoint;  // Only with the id of the checkpoint that its successor has inherited.
};

// Returns the trails of the job's predecessors, the latest first. The list ends before a store that no longer has the
// job, or that is unreadable, which is logged. Blocks.
std::vector<PredecessorTrail> ListPredecessorTrails(const proto::JobRecord& job);

}  // namespace lockstep
