#include "plan/state_ttl.h"
#include "plan/updating_results.h"
#include "sql/refusals/refusal_rules.h"

namespace lockstep {
namespace {

bool HaveEqualOperators(const LogicalNodePtr& left_root, const LogicalNodePtr& right_root) {
  const LogicalNode& left = SkipCalcs(*left_root);
  const LogicalNode& right = SkipCalcs(*right_root);
  if (left.operation.index() != right.operation.index()) return false;
  if (const auto* top = std::get_if<TopNNode>(&left.operation);
      top != nullptr && top->keeps_last != std::get<TopNNode>(right.operation).keeps_last) {
    return false;
  }
  return (GetStateTtl(left) == 0) == (GetStateTtl(right) == 0) &&
         std::ranges::equal(left.inputs, right.inputs, HaveEqualOperators);
}

}  // namespace

Refusals FindReplacedOperators(const Query& stored_query, const Query& compiled_query) {
  if (HaveEqualOperators(stored_query.unfiltered_root, compiled_query.unfiltered_root)) return {};
  return {{compiled_query.location,
           "the stored plan of this query lacks a TTL or has another operator than Flink, which changes its rows; to "
           "plan it again, change its text in any way other than spaces and comments"}};
}

}  // namespace lockstep
