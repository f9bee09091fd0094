#pragma once

#include <string_view>

#include "common/error.h"
#include "connectors/completeness_marker.h"

// The refusals that all sinks share. `destination` is a phrase such as "topic 'charges' of sink `charge`".
namespace lockstep {

inline JobError MakeDivergedHistoryError(std::string_view destination, CheckpointIdentity published) {
  return JobError(
      "{} has output of checkpoint {} on branch {:016x}, from which this job's checkpoint does not descend, so "
      "continuing would repeat rows; resume the copy of the job that wrote it, or give the sink a new path or topic "
      "with --allow-changes",
      destination, published.checkpoint_id, published.branch_id);
}

// `marker` must have an origin.
inline JobError MakeConflictingMarkerError(std::string_view destination, const PublishedMarker& marker) {
  return JobError(
      "{} was declared complete up to the watermark {} by checkpoint {} on branch {:016x}, which had other queries or "
      "options or may have dropped other records as late, and from which this job's checkpoint does not descend, so "
      "continuing would repeat rows or publish them behind that marker; resume the copy of the job that wrote it, or "
      "give the sink a new path or topic with --allow-changes",
      destination, marker.watermarks.output_watermark, marker.origin.value().checkpoint.checkpoint_id,
      marker.origin.value().checkpoint.branch_id);
}

// For a command that reads a job's output.
inline JobError MakeUnclaimedOutputError(std::string_view destination, std::string_view job_id) {
  return JobError(
      "{} has no record that job {} writes there, so the job's output cannot be checked: it was deleted or replaced, "
      "the job has yet to start, or the SQL file leads elsewhere from this directory or host",
      destination, job_id);
}

inline JobError MakeOtherDestinationError(std::string_view destination) {
  return JobError(
      "{} is not the destination that this sink has written, but another one of the job, so their rows would be mixed; "
      "restore the sink's 'url', 'properties.bootstrap.servers' or directory",
      destination);
}

inline JobError MakeMissingClaimError(std::string_view destination) {
  return JobError(
      "{} was deleted or replaced since the job started, so it is unknown which rows are published; restore it, or "
      "give the sink a new path or topic with --allow-changes",
      destination);
}

}  // namespace lockstep
