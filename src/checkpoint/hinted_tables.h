#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "checkpoint/checkpoint.pb.h"
#include "physical/physical_plan.h"

// An OPTIONS hint declares a table where a query uses it, so an edit before that query would change the table's index,
// by which a checkpoint refers to it. The job's spec therefore reserves the indexes of such tables.
namespace lockstep {

// Returns the CompileOptions::reserved_table_indexes that give the same indexes again.
std::map<std::string, int> ListHintedTables(const LogicalPlan& plan);

// Records the hinted tables of the manifest's job in `spec`. Returns `plan` with their indexes, if it has others.
// Throws PlanError if that would change the order of one query's sources.
std::optional<PhysicalPlan> ReserveHintedTables(const PhysicalPlan& plan, const proto::Manifest& manifest,
                                                proto::JobSpec& spec);

// Compiles `plan` again unless it has the indexes that `spec` reserves, and returns whether it did.
bool ApplyHintedTables(const proto::JobSpec& spec, const std::filesystem::path& working_directory, LogicalPlan& plan,
                       JobConnectors& connectors);

}  // namespace lockstep
