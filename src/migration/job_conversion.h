#pragma once

#include "checkpoint/checkpoint.pb.h"
#include "physical/physical_plan.h"

// Up to format version 2, a job had no stored plan, and a table's id was its position among the declarations.
namespace lockstep {

// Whether the last admission of the job was by release 0.2.0 or an earlier one.
bool PrecedesThirdRelease(const proto::JobSpec& spec);

// Compiles the SQL that such a job has stored, with its table ids. Throws PlanError.
LogicalPlan CompileUnconvertedJob(const proto::JobSpec& spec);

// Gives a submitted job's manifest a stored plan and the current identity, unless it has a plan. Returns whether it
// did. `plan` is from CompileUnconvertedJob. Blocks.
bool ConvertManifest(const PhysicalPlan& plan, proto::Manifest& manifest);

// Returns a plan that has only the names of such a job's tables. The job has not stored those of unused and removed
// tables, which are taken from their positions in `submitted_plan`. Gives the queries of an `identity` of fingerprint
// version 1 their tables.
LogicalPlan ReconstructTables(const proto::JobSpec& spec, const LogicalPlan& submitted_plan,
                              proto::PlanIdentity& identity);

}  // namespace lockstep
