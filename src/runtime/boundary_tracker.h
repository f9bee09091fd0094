#pragma once

#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "common/environment.h"
#include "physical/physical_plan.h"

namespace lockstep {

// Returns the indexes of the SourceSteps whose watermarks fire windows other than sessions.
std::vector<int> ListFixedWindowSources(const PhysicalPlan& plan);

// A boundary is a multiple of the checkpoint interval in event time. This detects when one node has fired the windows
// that end at one, so that a checkpoint can follow at once (journal/aligned-checkpoints.md). Not thread-safe.
class BoundaryTracker {
 public:
  BoundaryTracker(std::vector<int> source_indexes, Duration checkpoint_interval);

  // `watermarks` is indexed by step.
  void StartEpoch(uint64_t epoch_number, std::span<const int64_t> watermarks, Duration now);

  // `has_due_work` is as of the last finished epoch.
  void RecordProgress(uint64_t finished_epoch_count, bool has_due_work, Duration now);

  // Whether this node still owes results of the last boundary, and their timeout has not expired.
  bool IsFiring() const { return firing_epoch_number_.has_value(); }

  // Returns true once for each boundary that live input has passed.
  bool TakeBoundary() { return std::exchange(has_boundary_, false); }

 private:
  const std::vector<int> source_indexes_;
  const Duration interval_;
  std::optional<int64_t> boundary_number_;  // Of the last boundary that the watermark has passed, at `passing_time_`.
  Duration passing_time_{};
  std::optional<uint64_t> firing_epoch_number_;
  Duration firing_deadline_{};
  bool has_boundary_ = false;
};

}  // namespace lockstep
