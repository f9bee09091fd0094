#include "plan/check_nodes.h"

#include <algorithm>
#include <ranges>

namespace lockstep {

bool IsCheckNode(const LogicalNode& node) {
  const auto* calc = std::get_if<CalcNode>(&node.operation);
  return calc != nullptr && !calc->checks.empty() && !calc->filter &&
         std::ranges::equal(calc->projections, std::views::iota(0, static_cast<int>(node.inputs[0]->schema.size())), {},
                            &Expression::column_index);
}

LogicalNodePtr RemoveCheckNodes(const LogicalNodePtr& root) {
  if (IsCheckNode(*root)) return RemoveCheckNodes(root->inputs[0]);
  std::vector<LogicalNodePtr> inputs = root->inputs;
  std::ranges::transform(inputs, inputs.begin(), RemoveCheckNodes);
  if (inputs == root->inputs) return root;
  auto copy = std::make_shared<LogicalNode>(*root);
  copy->inputs = std::move(inputs);
  return copy;
}

}  // namespace lockstep
