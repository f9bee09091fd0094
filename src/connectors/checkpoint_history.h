#pragma once

#include <cstdint>
#include <iterator>
#include <map>

namespace lockstep {

// Identifies a checkpoint among all copies of a job. A restored savepoint or a copied store reuses checkpoint ids, but
// continues on a branch of its own.
struct CheckpointIdentity {
  uint64_t checkpoint_id = 0;
  uint64_t branch_id = 0;
};

// One line of descent of a job's checkpoints.
struct CheckpointHistory {
  // By the id of the branch's first checkpoint. Checkpoints before the first entry are on branch 0.
  std::map<uint64_t, uint64_t> branch_ids;
  uint64_t last_checkpoint_id = UINT64_MAX;  // Unbounded for a running attempt, which extends the last branch.

  CheckpointIdentity IdentifyCheckpoint(uint64_t checkpoint_id) const {
    const auto next_branch = branch_ids.upper_bound(checkpoint_id);
    return {checkpoint_id, next_branch == branch_ids.begin() ? 0 : std::prev(next_branch)->second};
  }

  bool ContainsCheckpoint(CheckpointIdentity checkpoint) const {
    return checkpoint.checkpoint_id <= last_checkpoint_id &&
           IdentifyCheckpoint(checkpoint.checkpoint_id).branch_id == checkpoint.branch_id;
  }
};

}  // namespace lockstep
