#include "plan/node_kinds.h"

#include <algorithm>

namespace lockstep {

const WindowSpec* FindWindowSpec(const LogicalNode& node) {
  if (const auto* assign = std::get_if<WindowAssignNode>(&node.operation)) return &assign->window;
  if (const auto* aggregate = std::get_if<WindowAggregateNode>(&node.operation)) return &aggregate->window.spec;
  return nullptr;
}

bool IsStateful(const LogicalNode& node) {
  if (HasOperation<WindowAssignNode>(node)) return IsSessionNode(node);
  return !HasOperation<ScanNode>(node) && !HasOperation<CalcNode>(node) && !HasOperation<UnionNode>(node) &&
         !HasOperation<UnnestNode>(node);
}

bool IsSessionNode(const LogicalNode& node) {
  const WindowSpec* spec = FindWindowSpec(node);
  return spec != nullptr && spec->kind == WindowKind::kSession && FindAttachedWindow(node, 0) == nullptr;
}

bool ContainsRegularJoin(const LogicalNode& root) {
  return HasOperation<RegularJoinNode>(root) ||
         std::ranges::any_of(root.inputs, [](const LogicalNodePtr& input) { return ContainsRegularJoin(*input); });
}

bool EmitsLateTimerRows(const LogicalNode& node) {
  const auto* over = std::get_if<OverAggregateNode>(&node.operation);
  return over != nullptr ? over->frame.preceding.has_value() : HasOperation<DeduplicateNode>(node);
}

const AttachedWindow* FindAttachedWindow(const LogicalNode& node, size_t input_index) {
  if (const auto* aggregate = std::get_if<WindowAggregateNode>(&node.operation)) {
    return aggregate->time_column < 0 ? &aggregate->window : nullptr;
  }
  if (const auto* top_n = std::get_if<WindowTopNNode>(&node.operation)) return &top_n->window;
  if (const auto* deduplicate = std::get_if<WindowDeduplicateNode>(&node.operation)) return &deduplicate->window;
  const auto* join = std::get_if<WindowJoinNode>(&node.operation);
  if (join == nullptr) return nullptr;
  return input_index == 0 ? &join->left_window : &join->right_window;
}

std::vector<const LogicalNode*> CollectScans(const LogicalNode& root) {
  if (HasOperation<ScanNode>(root)) return {&root};
  std::vector<const LogicalNode*> scans;
  for (const LogicalNodePtr& input : root.inputs) std::ranges::copy(CollectScans(*input), std::back_inserter(scans));
  return scans;
}

bool ContainsStatefulNode(const LogicalNode& node) {
  return IsStateful(node) ||
         std::ranges::any_of(node.inputs, [](const LogicalNodePtr& input) { return ContainsStatefulNode(*input); });
}

}  // namespace lockstep
