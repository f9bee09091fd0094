#pragma once

#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "plan/logical_plan.h"

namespace lockstep {

struct CompileOptions {
  // These three select the plan that an earlier version of a job had, which tells where a checkpoint has its state.
  std::optional<TimeZone> time_zone;          // Replaces 'table.local-time-zone'.
  std::set<std::string_view> skipped_passes;  // By their names in sql/planner/passes.cpp.
  // Computes and compares the forms of an aggregate that release 0.2.0 chose, if they include all that Flink may
  // choose.
  bool keeps_earlier_aggregate_forms = false;
  // Asserts the plan's invariants after each pass. Tests set it; it changes no plan and repeats a walk of the query for
  // each pass (journal/planner-passes.md).
  bool verifies_passes = false;
  // The caller applies the LIMIT of a job that has only bare SELECT statements (plan/select_result.h).
  bool allows_limit = false;
};

// Parses and binds a job's SQL text. Throws PlanError, with a location, for anything unsupported.
// The caller must enforce Query::refusals for each query that is not stored (plan/refusals.h).
// Connector and format options are validated later, by connectors/connector.h.
LogicalPlan CompileJob(std::string_view sql, const CompileOptions& options = {});

// Returns the Query::source_digest of a query with a state TTL. `ttl_ms` is the job's setting, or 0.
std::string AddStateTtlToDigest(const std::string& source_digest, int64_t ttl_ms);

}  // namespace lockstep
