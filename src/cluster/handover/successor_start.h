#pragma once

#include <cstdint>

#include "checkpoint/checkpoint.pb.h"
#include "physical/physical_plan.h"

// How a job with `plan` continues the checkpoint `predecessor`, so that the two jobs emit each row once.
namespace lockstep {

enum class SuccessorStart : uint8_t {
  kInheritState,      // It is the same job, with its id, state, positions and sinks.
  kInheritPositions,  // A new job without state, after one that has read all its bounded input.
  kReplayLookback,    // A new job that emits the windows after the predecessor's 'lockstep.window-end.until'.
};

// Throws PlanError if no start is exact.
SuccessorStart ChooseSuccessorStart(const proto::Manifest& predecessor, const PhysicalPlan& plan);

// For kInheritPositions. Lists the partitions of `manifest`, which has no checkpoint. Blocks.
void InheritPositions(const proto::Manifest& predecessor, const PhysicalPlan& plan, proto::Manifest& manifest);

}  // namespace lockstep
