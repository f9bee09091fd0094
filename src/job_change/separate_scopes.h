#pragma once

#include <set>

#include "checkpoint/checkpoint.pb.h"
#include "physical/physical_plan.h"
#include "store/object_store.h"

namespace lockstep {

// Returns PlannerOptions::separate_scopes for an attempt that restores `manifest`: the scopes that have positions
// already, and those whose decisions would change the rows of another query. Every node gets the same result. Blocks.
std::set<uint32_t> ChooseSeparateScopes(ObjectStore& store, const PhysicalPlan& plan, const proto::Manifest& manifest);

}  // namespace lockstep
