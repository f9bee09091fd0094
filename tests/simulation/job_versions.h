#pragma once

#include <memory>
#include <string>

#include "checkpoint/checkpoint.pb.h"
#include "physical/physical_plan.h"
#include "simulation/scheduler.h"
#include "simulation/workload.h"

// The versions of a job that a schedule edits. A version takes the role of JobSpec.sql, and has one character for each
// table: whether the queries of that sink are absent, or else which equivalent variant of them runs. Variants have
// different state, so every version has the same expected rows, although an edit replaces queries.
namespace lockstep {

// Returns `workload` with a copy of each sink and its queries. Only those copies are ever absent.
Workload DuplicateSinks(Workload workload);

// `plan` is that of such a workload. `version` is empty for the first one.
std::string DrawNextVersion(Scheduler& scheduler, const LogicalPlan& plan, std::string version);

// The PlanProvider of the job. `full_plan` has all queries.
std::shared_ptr<const PhysicalPlan> PlanVersion(const PhysicalPlan& full_plan, const proto::JobSpec& spec);

// Whether the job with the final `manifest` must have written every row of the sink with `table_index`.
bool IsSinkComplete(const proto::Manifest& manifest, int table_index);

}  // namespace lockstep
