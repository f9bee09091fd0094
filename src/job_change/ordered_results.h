#pragma once

#include "checkpoint/checkpoint.pb.h"
#include "physical/physical_plan.h"
#include "store/object_store.h"

namespace lockstep {

// An ordering operator (physical/window_order.h) holds due results that its input has already emitted, and is
// distributed by the sink's key. Follows ApplyJobToManifest. Throws PlanError if `plan` keeps the input of such an
// operator and loses those results. Blocks.
void ProtectOrderedResults(ObjectStore& store, const PhysicalPlan& plan, const proto::Manifest& manifest);

}  // namespace lockstep
