#pragma once

#include "checkpoint/checkpoint.pb.h"
#include "physical/physical_plan.h"

// Both functions block, and pass on the exceptions of Source::ListPartitions.
namespace lockstep {

// Validates the partitions in `manifest`, and adds the new ones. A bounded table is fixed by its first checkpoint.
void UpdatePartitions(const PhysicalPlan& plan, proto::Manifest& manifest);

// Whether an unbounded table has partitions that `manifest` lacks.
bool HasNewPartitions(const PhysicalPlan& plan, const proto::Manifest& manifest);

}  // namespace lockstep
