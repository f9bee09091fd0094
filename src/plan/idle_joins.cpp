#include "plan/idle_joins.h"

#include <algorithm>
#include <set>

namespace lockstep {
namespace {

// Whether the node neither holds rows nor assigns windows.
bool IsRowTransform(const LogicalNode& node) {
  return std::holds_alternative<CalcNode>(node.operation) || std::holds_alternative<UnionNode>(node.operation) ||
         std::holds_alternative<UnnestNode>(node.operation);
}

bool HasWindowOperator(const LogicalNode& node) {
  return FindFixedWindow(node) != nullptr ||
         std::ranges::any_of(node.inputs, [](const auto& input) { return HasWindowOperator(*input); });
}

// Whether each row is emitted when the window that it carries fires.
bool EmitsOnlyWindowResults(const LogicalNode& node) {
  return FindFixedWindow(node) != nullptr ||
         (IsRowTransform(node) &&
          std::ranges::all_of(node.inputs, [](const auto& input) { return EmitsOnlyWindowResults(*input); }));
}

void AddTableIndexes(const LogicalNode& node, std::set<int>& table_indexes) {
  if (const auto* scan = std::get_if<ScanNode>(&node.operation)) table_indexes.insert(scan->table->table_index);
  for (const LogicalNodePtr& input : node.inputs) AddTableIndexes(*input, table_indexes);
}

std::vector<int> ListTableIndexes(const LogicalNode& node) {
  std::set<int> table_indexes;
  AddTableIndexes(node, table_indexes);
  return {table_indexes.begin(), table_indexes.end()};
}

// Whether no node of the subtree delays watermarks, or lets an idle table hold back the rows of an active one.
bool PassesWatermarks(const LogicalNode& node) {
  const auto is_uniform = [](const auto& input) {
    return EmitsOnlyWindowResults(*input) || !HasWindowOperator(*input);
  };
  if (!std::ranges::all_of(node.inputs, [](const auto& input) { return PassesWatermarks(*input); })) return false;
  if (std::holds_alternative<WindowJoinNode>(node.operation) && !std::ranges::all_of(node.inputs, is_uniform))
    return false;
  if (std::holds_alternative<UnionNode>(node.operation))
    return !HasWindowOperator(node) || ListTableIndexes(node).size() == 1;
  if (const auto* assign = std::get_if<WindowAssignNode>(&node.operation))
    return assign->window.kind != WindowKind::kSession;
  return node.inputs.empty() || IsRowTransform(node) || FindFixedWindow(node) != nullptr;
}

// `scan_begin` scans are to the left of `node`. Returns their count with those below it.
size_t AddJoinInputs(const LogicalNode& node, size_t scan_begin, std::vector<SkippableJoinInput>& inputs) {
  if (node.inputs.empty()) return scan_begin + 1;
  std::vector<size_t> bounds = {scan_begin};
  for (const LogicalNodePtr& input : node.inputs) bounds.push_back(AddJoinInputs(*input, bounds.back(), inputs));
  if (!std::holds_alternative<WindowJoinNode>(node.operation) || !PassesWatermarks(node)) return bounds.back();
  const std::vector<int> table_indexes = ListTableIndexes(node);
  for (size_t index = 0; index < node.inputs.size(); ++index) {
    if (table_indexes.size() == 1 || !HasWindowOperator(*node.inputs[index])) continue;
    inputs.push_back({node.inputs[index].get(), bounds[index], bounds[index + 1], table_indexes});
  }
  return bounds.back();
}

}  // namespace

std::vector<SkippableJoinInput> ListSkippableJoinInputs(const LogicalNode& root) {
  std::vector<SkippableJoinInput> inputs;
  AddJoinInputs(root, 0, inputs);
  return inputs;
}

}  // namespace lockstep
