#pragma once

#include "checkpoint/checkpoint.pb.h"
#include "physical/physical_plan.h"

namespace lockstep {

// Makes `manifest` that of a job with `spec`, which compiles to `plan`, and keeps its checkpoint.
//
// A query with the same sink and signature as a saved one keeps its state and its start. If spec.allows_changes(), the
// others are dropped or start at the checkpoint; otherwise any difference throws PlanError. So does a change that
// could lose, repeat or alter a row of a query that is kept. `has_published_all` tells that no output is pending.
void ApplyJobToManifest(const proto::JobSpec& spec, const PhysicalPlan& plan, bool has_published_all,
                        proto::Manifest& manifest);

}  // namespace lockstep
