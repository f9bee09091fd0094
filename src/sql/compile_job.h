#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "plan/logical_plan.h"

namespace lockstep {

// Selects the plan that an earlier version of a job had, which tells where a checkpoint has its state.
struct CompileOptions {
  bool uses_version1_constants = false;  // See ApplyVersion1Constants.
  std::optional<TimeZone> time_zone;     // Replaces 'table.local-time-zone'.
  // By table name. The other tables take the free indexes in their order.
  std::map<std::string, int> reserved_table_indexes;
  // Asserts the plan's invariants after each pass. Tests set it; it changes no plan and repeats a walk of the query for
  // each pass (journal/planner-passes.md).
  bool verifies_passes = false;
};

// Parses and binds a job's SQL text. Throws PlanError, with a location, for anything unsupported.
// The caller must enforce Query::refusals for each query that is not stored (plan/refusals.h).
// Connector and format options are validated later, by connectors/connector.h.
LogicalPlan CompileJob(std::string_view sql, const CompileOptions& options = {});

}  // namespace lockstep
