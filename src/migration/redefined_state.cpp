#include "migration/redefined_state.h"

#include "expression/map_cast_order.h"
#include "plan/cast_maps.h"
#include "plan/timestamp_digits.h"

namespace lockstep {
namespace {

bool ContainsSum(const LogicalNodePtr& node) {
  const auto is_sum = [](const AggregateCall& call) {
    return call.function == AggregateFunction::kSum || call.function == AggregateFunction::kSumZero;
  };
  const auto* aggregate = std::get_if<WindowAggregateNode>(&node->operation);
  return (aggregate != nullptr && std::ranges::any_of(aggregate->aggregates, is_sum)) ||
         std::ranges::any_of(node->inputs, ContainsSum);
}

bool HasRedefinedCall(const ExpressionPtr& expression) {
  return expression && expression->kind == Expression::Kind::kCall &&
         (DependsOnNestedTruncation(*expression) || DependsOnMapCastOrder(*expression) ||
          std::ranges::any_of(expression->arguments, HasRedefinedCall));
}

bool HasRedefinedValues(const LogicalNode& node) {
  const auto is_redefined = [&](const ExpressionPtr& expression) {
    return HasRedefinedCall(expression) || ListsCastMapOfInput(expression, node);
  };
  const auto* calc = std::get_if<CalcNode>(&node.operation);
  const JoinCondition* join = FindJoinCondition(node);
  return (calc != nullptr && (is_redefined(calc->filter) || std::ranges::any_of(calc->projections, is_redefined))) ||
         (join != nullptr && is_redefined(join->residual)) || ComparesCastMaps(node) ||
         std::ranges::any_of(node.inputs, [](const LogicalNodePtr& input) { return HasRedefinedValues(*input); });
}

}  // namespace

bool HasRedefinedState(const LogicalNode& root) {
  if (!std::holds_alternative<CalcNode>(root.operation) && !std::holds_alternative<UnionNode>(root.operation))
    return HasRedefinedValues(root);
  return std::ranges::any_of(root.inputs, [](const LogicalNodePtr& input) { return HasRedefinedState(*input); });
}

std::string DescribeUpgradeCause(const Query& query) {
  std::string text =
      fmt::format(". If only the release has changed, the state of the query of '{}' ", query.sink->name);
  if (HasRedefinedState(*query.unfiltered_root)) {
    text += "depends on cast maps or nested timestamps, which now have other values. To lose no window";
  } else {
    text += "is from a plan that has since been corrected. ";
    text += ContainsSum(query.unfiltered_root)
                ? "A SUM can keep its state if you write CASE for IF, or TRY_CAST the summand to its own type; "
                  "--dry-run shows whether it does. Otherwise, to lose no window"
                : "To lose no window";
  }
  return text +
         ", remove that query after a clean stop, and run it in a new job with a new sink and consumer group. Set "
         "'lockstep.window-end.after' to the end of its last committed window, and a 'scan.startup.mode' that reads "
         "all later windows in full; 'group-offsets' does not (docs/upgrading.md)";
}

}  // namespace lockstep
