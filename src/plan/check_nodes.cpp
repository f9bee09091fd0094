#include "plan/check_nodes.h"

#include <algorithm>
#include <ranges>

#include "plan/surrogate_marker.h"

namespace lockstep {
namespace {

// Whether `node` is a Calc with checks that outputs the first columns of every input row.
bool ChecksAndCopiesPrefix(const LogicalNode& node) {
  const auto* calc = std::get_if<CalcNode>(&node.operation);
  return calc != nullptr && !calc->checks.empty() && !calc->filter &&
         std::ranges::equal(calc->projections, std::views::iota(0, static_cast<int>(node.schema.size())), {},
                            &Expression::column_index);
}

// Replaces each node that `is_removed` selects by the output of its input, up to its own column count.
LogicalNodePtr RemoveNodes(const LogicalNodePtr& root, bool (*is_removed)(const LogicalNode&)) {
  std::vector<LogicalNodePtr> inputs = root->inputs;
  for (LogicalNodePtr& input : inputs) input = RemoveNodes(input, is_removed);
  if (is_removed(*root)) {
    if (inputs[0]->schema.size() == root->schema.size()) return inputs[0];
    auto scan = std::make_shared<LogicalNode>(*inputs[0]);
    scan->schema = root->schema;
    std::get<ScanNode>(scan->operation).fields.resize(root->schema.size());
    return scan;
  }
  if (inputs == root->inputs) return root;
  auto copy = std::make_shared<LogicalNode>(*root);
  copy->inputs = std::move(inputs);
  return copy;
}

}  // namespace

bool IsCheckNode(const LogicalNode& node) {
  return ChecksAndCopiesPrefix(node) && node.schema.size() == node.inputs[0]->schema.size();
}

size_t FindOriginalField(const ScanNode& scan, size_t index) {
  const auto earlier_fields = std::span(scan.fields).first(index);
  const auto is_original = [&](const FieldPath& path) {
    return std::ranges::equal(path, RemoveSurrogateMarker(scan.fields[index]));
  };
  return std::ranges::find_if(earlier_fields, is_original) - earlier_fields.begin();
}

bool IsScanCheck(const LogicalNode& node) {
  if (!ChecksAndCopiesPrefix(node)) return false;
  const auto* scan = std::get_if<ScanNode>(&node.inputs[0]->operation);
  if (scan == nullptr || scan->fields.size() == node.schema.size()) return false;
  return std::ranges::all_of(std::views::iota(node.schema.size(), scan->fields.size()),
                             [&](size_t index) { return FindOriginalField(*scan, index) < index; });
}

LogicalNodePtr RemoveCheckNodes(const LogicalNodePtr& root) { return RemoveNodes(root, IsCheckNode); }

LogicalNodePtr RemoveScanChecks(const LogicalNodePtr& root) { return RemoveNodes(root, IsScanCheck); }

}  // namespace lockstep
