#include "migration/earlier_aggregate_forms.h"

#include <algorithm>
#include <set>

#include "plan/fingerprint.h"
#include "plan/table_replacement.h"
#include "sql/compile_job.h"

namespace lockstep {

void RestoreEarlierAggregateForms(const proto::PlanIdentity& saved, LogicalPlan& plan) {
  const auto identify_state = [](const Query& query) {
    return std::pair(query.sink->table_index, ComputeStateFingerprint(*query.unfiltered_root));
  };
  std::set<std::pair<TableId, std::string>> unmatched_states;
  for (const auto& query : saved.queries()) unmatched_states.emplace(query.sink_index(), query.state_fingerprint());
  for (const Query& query : plan.queries) unmatched_states.erase(identify_state(query));
  if (unmatched_states.empty()) return;
  LogicalPlan earlier_plan;
  try {
    earlier_plan =
        AssignTables(CompileJob(plan.sql, {.keeps_earlier_aggregate_forms = true}), ListTableAssignments(plan));
  } catch (const PlanError&) {
    return;  // A query with several forms has more refusals.
  }
  for (size_t index = 0; index < plan.queries.size(); ++index) {
    const Query& earlier_query = earlier_plan.queries.at(index);
    if (unmatched_states.contains(identify_state(earlier_query)))
      plan.queries[index] = ReplaceTables(earlier_query, plan.tables);
  }
}

}  // namespace lockstep
