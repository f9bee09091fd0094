#pragma once

#include "checkpoint/checkpoint.pb.h"
#include "physical/physical_plan.h"

namespace lockstep {

// Fingerprint version 1 stored only the name of each query's sink. Adds its id, and every source of the job.
void AddVersion1QueryTables(proto::PlanIdentity& identity);

// Precedes MigrateIdentity at an admission. Throws PlanError if that would adopt the options of `plan` as the saved
// ones, unless the user has confirmed them with kOptionsUnchangedKey.
void CheckUnsavedOptionsAreConfirmed(const LogicalPlan& plan, const proto::Manifest& manifest);

// Brings a manifest of an earlier release to the current version, and returns whether it was one. Its state stays in
// place: the spec gains the names under which the checkpoint has it, so the job must be planned again.
//
// Version 1 stored only hashes of display text, so only the queries that `plan` has unchanged get a fingerprint. It
// stored no options. They are read from the job's SQL if the manifest has it, and otherwise are those of `plan` unless
// a connector contradicts them. The same holds for source layouts up to release 0.2.0. Blocks. Throws PlanError for a
// later version.
bool MigrateIdentity(const PhysicalPlan& plan, proto::Manifest& manifest);

}  // namespace lockstep
