#pragma once

#include "checkpoint/checkpoint.pb.h"
#include "physical/physical_plan.h"

namespace lockstep {

// Contains names and hashes, and no option value.
proto::PlanIdentity ComputePlanIdentity(const PhysicalPlan& plan);

WindowEndBounds GetWindowEndBounds(const proto::PlanIdentity& identity);

PlannerOptions GetPlannerOptions(const proto::JobSpec& spec);

// Throws PlanError, naming the difference, unless `plan` has the manifest's queries and tables.
void CheckJobMatchesManifest(const PhysicalPlan& plan, const proto::Manifest& manifest);

// Throws PlanError, naming the difference, unless `plan` continues exactly what the manifest's checkpoint began.
// Any plan may replace a job that has no checkpoint.
void CheckPlanMatchesManifest(const PhysicalPlan& plan, const proto::Manifest& manifest);

}  // namespace lockstep
