#pragma once

#include <set>
#include <span>
#include <vector>

#include "physical/physical_plan.h"
#include "plan/idle_joins.h"

// The watermarks of scans at and above the window joins that skip idle tables.
namespace lockstep {

// Returns PlannerOptions::skippable_tables: of the tables of such joins, the `released_tables`, and those that an idle
// timeout or a replayed override can release.
std::set<int> ListSkippableTables(const PhysicalPlan& plan, std::set<int> released_tables);

// As ListSkippableJoinInputs, for the joins that read one of `skippable_tables`.
std::vector<SkippableJoinInput> SelectJoinInputs(const LogicalNode& root, const std::set<int>& skippable_tables);

// Returns the watermarks that `scans` have after all `join_inputs`.
std::vector<ScanWatermark> FollowJoins(std::vector<ScanWatermark> scans,
                                       std::span<const SkippableJoinInput> join_inputs);

// Returns `scans`, and then for each of `join_inputs` the watermarks that its scans have at the join.
std::vector<ScanWatermark> AppendJoinScans(std::vector<ScanWatermark> scans,
                                           std::span<const SkippableJoinInput> join_inputs);

}  // namespace lockstep
