#pragma once

#include "checkpoint/manifest.h"
#include "physical/physical_plan.h"

namespace lockstep {

// Throws JobError if a replay of the input that `manifest` has consumed would differ: a finished file has grown, or
// 'scan.skip.records' has changed for consumed offsets. Otherwise records the plan's skips in `manifest`. Blocks.
void ValidateConsumedInput(const PhysicalPlan& plan, proto::Manifest& manifest);

}  // namespace lockstep
