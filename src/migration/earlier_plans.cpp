#include "migration/earlier_plans.h"

#include <algorithm>
#include <set>

#include "migration/job_conversion.h"
#include "plan/fingerprint.h"
#include "plan/table_replacement.h"
#include "sql/compile_job.h"

namespace lockstep {
namespace {

void RestoreUnmatchedQueries(const proto::PlanIdentity& saved, const CompileOptions& options, LogicalPlan& plan) {
  const auto identify_state = [](const Query& query) {
    return std::pair(query.sink->table_index, ComputeStateFingerprint(*query.unfiltered_root));
  };
  std::set<std::pair<TableId, std::string>> unmatched_states;
  for (const auto& query : saved.queries()) unmatched_states.emplace(query.sink_index(), query.state_fingerprint());
  for (const Query& query : plan.queries) unmatched_states.erase(identify_state(query));
  if (unmatched_states.empty()) return;
  LogicalPlan earlier_plan;
  try {
    earlier_plan = AssignTables(CompileJob(plan.sql, options), ListTableAssignments(plan));
  } catch (const PlanError&) {
    return;  // A query with several forms has more refusals.
  }
  for (size_t index = 0; index < plan.queries.size(); ++index) {
    const Query& earlier_query = earlier_plan.queries.at(index);
    if (unmatched_states.contains(identify_state(earlier_query)))
      plan.queries[index] = ReplaceTables(earlier_query, plan.tables);
  }
}

}  // namespace

void RestoreEarlierPlans(const proto::JobSpec& spec, const proto::PlanIdentity& saved, LogicalPlan& plan) {
  CompileOptions options{.skipped_passes = {"FoldBoundConditions"}};
  if (spec.plan().empty()) RestoreUnmatchedQueries(saved, options, plan);
  options.keeps_earlier_aggregate_forms = true;
  if (PrecedesThirdRelease(spec)) RestoreUnmatchedQueries(saved, options, plan);
}

}  // namespace lockstep
