#include "physical/window_order.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "native/reordering_operator.h"
#include "native/window_ordering.h"
#include "physical/aggregate_planner.h"
#include "physical/node_properties.h"
#include "plan/updating_results.h"

namespace lockstep {
namespace {

constexpr std::string_view kStateIdPrefix = "order:";

// Whether different values of the call's first argument give different results.
bool IsInjectiveCall(const Expression& expression) {
  if (expression.function_name != "CAST") return expression.function_name == "$ENFORCE_NOT_NULL";
  const DataType& source = expression.arguments.front()->type;
  return source.IsInteger() && expression.type.IsInteger() && source.kind <= expression.type.kind;
}

// Returns the input columns that `output_columns` determine.
std::set<int> TraceColumns(const CalcNode& calc, const std::set<int>& output_columns) {
  std::set<int> input_columns;
  for (const int column : output_columns) {
    const Expression* expression = calc.projections.at(column).get();
    while (IsInjectiveCall(*expression)) expression = expression->arguments.front().get();
    if (expression->kind == Expression::Kind::kColumn) input_columns.insert(expression->column_index);
  }
  return input_columns;
}

int CountLeftColumns(const LogicalNode& join) { return static_cast<int>(join.inputs.front()->schema.size()); }

// Whether rows that are equal in the output `columns` have equal keys. Only an aggregate counts as having the empty
// key, since the other operators are then distributed by window.
bool DeterminesKeys(const LogicalNode& node, const std::set<int>& columns) {
  const std::vector<int> key_columns = GetKeyColumns(node, 0);
  if (HasOperation<WindowAggregateNode>(node)) {
    return std::distance(columns.begin(), columns.lower_bound(static_cast<int>(key_columns.size()))) ==
           std::ssize(key_columns);
  }
  if (key_columns.empty()) return false;
  const auto* join = std::get_if<WindowJoinNode>(&node.operation);
  if (join == nullptr) return std::ranges::all_of(key_columns, [&](int column) { return columns.contains(column); });
  // The NULL in a padded row says nothing about its shard.
  const JoinType type = join->condition.type;
  return std::ranges::all_of(join->condition.keys, [&](const JoinKey& key) {
    return (type != JoinType::kRight && columns.contains(key.left_column)) ||
           (type != JoinType::kLeft && columns.contains(CountLeftColumns(node) + key.right_column));
  });
}

// Whether rows that are equal in the output `columns` come from one shard.
bool DeterminesShard(const LogicalNode& node, const std::set<int>& columns) {
  const auto* aggregate = std::get_if<WindowAggregateNode>(&node.operation);
  if (aggregate != nullptr && CanDistributeByWindow(*aggregate) &&
      !columns.contains(static_cast<int>(aggregate->key_columns.size() + aggregate->aggregates.size()))) {
    return false;
  }
  return DeterminesKeys(node, columns);
}

bool OutputsSessions(const LogicalNode& node) {
  if (const auto* assign = std::get_if<WindowAssignNode>(&node.operation))
    return assign->window.kind == WindowKind::kSession;
  const auto* aggregate = std::get_if<WindowAggregateNode>(&node.operation);
  const AttachedWindow* window = aggregate != nullptr ? &aggregate->window : FindAttachedWindow(node, 0);
  return window != nullptr && window->spec.kind == WindowKind::kSession;
}

// The branches of a UNION ALL are ordered separately. Flink has no order between them either.
void CollectUnorderedNodes(const LogicalNode& node, const std::set<int>& columns,
                           std::map<const LogicalNode*, std::set<int>>& unordered_nodes) {
  if (IsStateful(node)) {
    // Sessions of different partitions are no successive results of one window.
    if (OutputsSessions(node) && !DeterminesKeys(node, columns)) return;
    if (!DeterminesShard(node, columns)) unordered_nodes[&node] = columns;
    return;
  }
  const auto* calc = std::get_if<CalcNode>(&node.operation);
  LOCKSTEP_CHECK(calc != nullptr || HasOperation<UnionNode>(node), "{} follows a window's result", DescribeNode(node));
  for (const LogicalNodePtr& input : node.inputs) {
    CollectUnorderedNodes(*input, calc != nullptr ? TraceColumns(*calc, columns) : columns, unordered_nodes);
  }
}

// Returns the window in the output of `node`. Of a join it is that of a side which is never padded.
AttachedWindow GetOutputWindow(const LogicalNode& node) {
  if (const auto* aggregate = std::get_if<WindowAggregateNode>(&node.operation)) {
    const auto start_column = static_cast<int>(aggregate->key_columns.size() + aggregate->aggregates.size());
    return {aggregate->window.spec, start_column, start_column + 1};
  }
  if (const auto* join = std::get_if<WindowJoinNode>(&node.operation);
      join && join->condition.type == JoinType::kRight) {
    const auto& [spec, start_column, end_column] = join->right_window;
    return {spec, CountLeftColumns(node) + start_column, CountLeftColumns(node) + end_column};
  }
  const AttachedWindow* window = FindAttachedWindow(node, 0);
  LOCKSTEP_CHECK(window != nullptr, "{} has no window", DescribeNode(node));
  return *window;
}

bool DeterminesWindowStart(const LogicalNode& node, const std::set<int>& columns) {
  if (IsStateful(node)) return !OutputsSessions(node) && columns.contains(GetOutputWindow(node).start_column);
  const auto* calc = std::get_if<CalcNode>(&node.operation);
  return std::ranges::all_of(node.inputs, [&](const LogicalNodePtr& input) {
    return DeterminesWindowStart(*input, calc != nullptr ? TraceColumns(*calc, columns) : columns);
  });
}

}  // namespace

bool CanUpsertAcrossWindowStarts(const Query& query) {
  return query.NeedsOrderedPublication() &&
         (HasUpdatingResult(*query.root) || !DeterminesWindowStart(*query.root, query.ordered_key_columns));
}

std::map<const LogicalNode*, std::set<int>> FindUnorderedNodes(const Query& query) {
  std::map<const LogicalNode*, std::set<int>> unordered_nodes;
  if (query.NeedsOrderedPublication() && !HasUpdatingResult(*query.root))
    CollectUnorderedNodes(*query.root, query.ordered_key_columns, unordered_nodes);
  return unordered_nodes;
}

StreamId AddOrderingOperator(const LogicalNode& node, StreamId input, const std::set<int>& key_columns, ScanMode mode,
                             std::vector<PhysicalNode>& nodes) {
  const StateName& name = std::get<OperatorStep>(nodes.at(input.node_index).step).state_names.at(input.output_index);
  const std::string layout_id = ComputeStateId(fmt::format("by {}", fmt::join(key_columns, ",")));
  const std::string state_id = MakeModeStateId(fmt::format("{}{}:{}", kStateIdPrefix, name.key, layout_id), mode);
  for (int index = 0; index < std::ssize(nodes); ++index) {
    const auto* step = std::get_if<OperatorStep>(&nodes[index].step);
    if (step != nullptr && step->state_id == state_id) return {index};
  }
  const auto transform_index = static_cast<int>(nodes.size());
  nodes.push_back(
      {"Compute sort keys from the window", TransformStep{input, CreateWindowSortKeyTransform(GetOutputWindow(node))}});
  const std::vector<int> columns(key_columns.begin(), key_columns.end());
  OperatorStep step{.inputs = {{{{transform_index}}, columns}},
                    .distribution = columns.empty() ? Distribution::kSingle : Distribution::kHash,
                    .state_id = state_id,
                    .query_indexes = {{}},
                    .create_operator = [columns](const OperatorContext&) {
                      return CreateReorderingOperator(CreateForwardingOperator(), {columns});
                    }};
  nodes.push_back({"Order the windows of each key of the sink", std::move(step)});
  return {transform_index + 1};
}

std::optional<std::string> FindOrderedStateKey(std::string_view state_id) {
  if (!state_id.starts_with(kStateIdPrefix)) return std::nullopt;
  state_id.remove_prefix(kStateIdPrefix.size());
  return std::string(state_id.substr(0, state_id.find(':')));
}

}  // namespace lockstep
