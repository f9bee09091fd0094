#include "job_change/kept_history.h"

#include <algorithm>

#include "checkpoint/plan_identity.h"
#include "physical/query_nodes.h"

namespace lockstep {

bool KeepsHistory(const PhysicalPlan& plan, int index, const proto::Manifest& manifest, int saved_index) {
  const proto::QueryRecord& saved = manifest.spec().queries(saved_index);
  if (EmitsRowsAtOnce(*plan.logical_plan.queries[index].root) || !saved.has_outline()) return false;
  PlannerOptions options = GetPlannerOptions(manifest.spec());
  options.query_starts = {{saved.start_checkpoint_id()}};
  LogicalPlan logical_plan = plan.logical_plan;
  logical_plan.queries = {plan.logical_plan.queries[index]};
  const auto& saved_keys = saved.outline().state_keys();
  const auto is_available = [&](const StateName& name) {
    return !name.grouping_signature.empty() || std::ranges::count(saved_keys, name.key) != 0;
  };
  return std::ranges::all_of(ListQueryStateNames(CreatePhysicalPlan(logical_plan, plan.connectors, options), 0),
                             is_available);
}

LogicalNodePtr RemoveHistory(const LogicalNodePtr& root) {
  auto copy = std::make_shared<LogicalNode>(*root);
  std::ranges::transform(copy->inputs, copy->inputs.begin(), RemoveHistory);
  if (!std::holds_alternative<WindowAggregateNode>(root->operation) &&
      !std::holds_alternative<WindowAssignNode>(root->operation) && !CanJoinRunningJob(*copy))
    copy->operation = UnionNode{};
  return copy;
}

}  // namespace lockstep
