#pragma once

#include <string_view>

#include "common/error.h"
#include "connectors/checkpoint_history.h"

// The refusals that all sinks share. `destination` is a phrase such as "topic 'charges' of sink `charge`".
namespace lockstep {

inline JobError MakeDivergedHistoryError(std::string_view destination, CheckpointIdentity published) {
  return JobError(
      "{} has output of checkpoint {} on branch {:016x}, from which this job's checkpoint does not descend, so "
      "continuing would repeat rows; resume the copy of the job that wrote it, or give the sink a new path or topic "
      "with --allow-changes",
      destination, published.checkpoint_id, published.branch_id);
}

inline JobError MakeMissingClaimError(std::string_view destination) {
  return JobError(
      "{} was deleted or replaced since the job started, so it is unknown which rows are published; restore it, or "
      "give the sink a new path or topic with --allow-changes",
      destination);
}

}  // namespace lockstep
