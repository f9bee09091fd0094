#pragma once

#include "checkpoint/checkpoint.pb.h"
#include "physical/physical_plan.h"

namespace lockstep {

// The 'lockstep.window-end.until' of `predecessor` equals the 'lockstep.window-end.after' of `plan`. Throws PlanError
// unless both mean one instant, and the predecessor has emitted every window up to it with all its records. Blocks.
void CheckBoundaryHandover(const proto::Manifest& predecessor, const PhysicalPlan& plan);

}  // namespace lockstep
