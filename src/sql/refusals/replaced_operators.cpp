#include "plan/fingerprint.h"
#include "plan/node_kinds.h"
#include "plan/state_ttl.h"
#include "plan/updating_results.h"
#include "sql/refusals/refusal_rules.h"

namespace lockstep {
namespace {

// A join has one for each input.
std::vector<int64_t> ListStateTtls(const LogicalNode& node) {
  if (const auto* join = std::get_if<RegularJoinNode>(&node.operation)) return {join->GetTtl(0), join->GetTtl(1)};
  return {GetStateTtl(node)};
}

bool HaveEqualOperators(const LogicalNodePtr& left_root, const LogicalNodePtr& right_root) {
  const LogicalNode& left = SkipCalcs(*left_root);
  const LogicalNode& right = SkipCalcs(*right_root);
  if (left.operation.index() != right.operation.index()) return false;
  if (const auto* top = std::get_if<TopNNode>(&left.operation);
      top != nullptr && top->keeps_last != std::get<TopNNode>(right.operation).keeps_last) {
    return false;
  }
  return ListStateTtls(left) == ListStateTtls(right) &&
         std::ranges::equal(left.inputs, right.inputs, HaveEqualOperators);
}

// Whether `value` has a cast to a length, which `has_union` lets Flink omit, or the test that replaces `x = x`.
bool HasCorrectedCall(const ExpressionPtr& value, bool has_union) {
  const Expressions& operands = value->arguments;
  const auto is_null = [](const ExpressionPtr& operand) { return IsLiteral(*operand) && operand->literal.IsNull(); };
  return (has_union && value->function_name == "LEFT") ||
         (value->function_name == "OR" && std::ranges::any_of(operands, is_null)) ||
         std::ranges::any_of(operands,
                             [&](const ExpressionPtr& operand) { return HasCorrectedCall(operand, has_union); });
}

bool ContainsUnion(const LogicalNodePtr& node) {
  return HasOperation<UnionNode>(*node) || std::ranges::any_of(node->inputs, ContainsUnion);
}

bool ContainsCorrectedCall(const LogicalNode& node, bool has_union) {
  return std::ranges::any_of(ListNodeExpressions(node),
                             [&](const auto& value) { return HasCorrectedCall(value, has_union); }) ||
         std::ranges::any_of(node.inputs, [&](const auto& input) { return ContainsCorrectedCall(*input, has_union); });
}

}  // namespace

Refusals FindReplacedOperators(const Query& stored_query, const Query& compiled_query) {
  const LogicalNodePtr& stored = stored_query.unfiltered_root;
  const LogicalNodePtr& compiled = compiled_query.unfiltered_root;
  const bool has_union = ContainsUnion(compiled);
  const bool has_corrected_call =
      ContainsCorrectedCall(*stored, has_union) || ContainsCorrectedCall(*compiled, has_union);
  if (HaveEqualOperators(stored, compiled) &&
      (!has_corrected_call || ComputeFingerprint(*stored) == ComputeFingerprint(*compiled)))
    return {};
  return {{compiled_query.location,
           "the stored plan of this query differs from Flink's in a TTL, an operator, a comparison or a cast, which "
           "can change its rows; to "
           "plan it again, change its text in any way other than spaces and comments, or remove the tables from a "
           "STATE_TTL hint that it has ignored"}};
}

}  // namespace lockstep
