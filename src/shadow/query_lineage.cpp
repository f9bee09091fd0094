#include "shadow/query_lineage.h"

#include <algorithm>
#include <limits>
#include <numeric>
#include <tuple>

#include "plan/updating_results.h"
#include "reference/window.h"

namespace lockstep {
namespace {

template <typename Operation>
const Operation* GetIf(const LogicalNode& node) {
  return std::get_if<Operation>(&node.operation);
}

int GetColumnCount(const LogicalNode& node) { return static_cast<int>(node.schema.size()); }

ExpressionPtr ReferToColumn(const LogicalNode& node, int column) {
  return MakeColumnReference(column, node.schema[column].type);
}

// The check of a NOT NULL column or a primary key changes no value.
const ExpressionPtr& GetUncheckedProjection(const CalcNode& calc, int column) {
  const ExpressionPtr& projection = calc.projections[column];
  return projection->function_name == "$ENFORCE_NOT_NULL" ? projection->arguments[0] : projection;
}

ExpressionPtr InlineProjections(const ExpressionPtr& expression, const CalcNode& calc) {
  return ReplaceColumns(expression,
                        [&](const Expression& column) { return GetUncheckedProjection(calc, column.column_index); });
}

// Returns the keys and the calls of an aggregate, with or without a window.
std::optional<GroupAggregateNode> FindGrouping(const LogicalNode& node) {
  if (const auto* aggregate = GetIf<WindowAggregateNode>(node))
    return {{aggregate->key_columns, aggregate->aggregates}};
  if (const auto* aggregate = GetIf<GroupAggregateNode>(node)) return *aggregate;
  return std::nullopt;
}

struct InputColumn {
  const LogicalNode* node = nullptr;
  int column = -1;
};

// Returns the input columns from which an output column is computed. The result of an aggregate has its argument.
std::vector<InputColumn> ListSourceColumns(const LogicalNode& node, int column) {
  std::vector<InputColumn> sources;
  if (node.inputs.empty()) return sources;
  const LogicalNode* first = node.inputs[0].get();
  if (const auto* calc = GetIf<CalcNode>(node)) {
    for (const int index : CollectColumns(*calc->projections[column])) sources.push_back({first, index});
  } else if (GetIf<UnionNode>(node) != nullptr) {
    for (const LogicalNodePtr& input : node.inputs) sources.push_back({input.get(), column});
  } else if (const std::optional<GroupAggregateNode> aggregate = FindGrouping(node)) {
    std::vector<int> arguments = aggregate->key_columns;
    for (const AggregateCall& call : aggregate->aggregates) arguments.push_back(call.argument_column);
    if (column < std::ssize(arguments) && arguments[column] >= 0) sources.push_back({first, arguments[column]});
  } else if (column < GetColumnCount(*first)) {
    sources.push_back({first, column});
  } else if (node.inputs.size() == 2) {
    sources.push_back({node.inputs[1].get(), column - GetColumnCount(*first)});
  }
  return sources;
}

const AggregateCall* FindAggregateCall(const LogicalNode& node, int column) {
  const auto* aggregate = GetIf<WindowAggregateNode>(node);
  if (aggregate == nullptr) return nullptr;
  const int64_t index = column - std::ssize(aggregate->key_columns);
  return index >= 0 && index < std::ssize(aggregate->aggregates) ? &aggregate->aggregates[index] : nullptr;
}

// Whether the output column has the value of its source columns.
bool IsCopiedColumn(const LogicalNode& node, int column) {
  const auto* calc = GetIf<CalcNode>(node);
  if (calc == nullptr) return FindAggregateCall(node, column) == nullptr;
  const Expression* value = GetUncheckedProjection(*calc, column).get();
  if (value->function_name == "CAST" && value->type.kind == value->arguments[0]->type.kind) {
    value = value->arguments[0].get();
  }
  return value->kind == Expression::Kind::kColumn;
}

struct WindowRole {
  WindowSpec spec;
  int index = 0;  // Among window_start, window_end and window_time.

  auto GetIdentity() const { return std::tuple(spec.kind, spec.size, spec.step, spec.offset, index); }
};

std::optional<WindowRole> FindWindowRole(const LogicalNode& node, int column) {
  if (IsUpdatingNode(node)) return std::nullopt;  // No window completes its rows.
  if (const int index = column - (GetColumnCount(node) - 3); index >= 0) {
    if (const auto* assign = GetIf<WindowAssignNode>(node)) return WindowRole{assign->window, index};
    if (const auto* aggregate = GetIf<WindowAggregateNode>(node)) return WindowRole{aggregate->window.spec, index};
  }
  if (!IsCopiedColumn(node, column)) return std::nullopt;
  std::optional<WindowRole> result;
  for (const InputColumn& source : ListSourceColumns(node, column)) {
    const std::optional<WindowRole> role = FindWindowRole(*source.node, source.column);
    if (!role || (result && result->GetIdentity() != role->GetIdentity())) return std::nullopt;
    result = role;
  }
  return result;
}

int64_t FindTimeUnitMs(const LogicalNode& node, int column) {
  if (column < 0) return 1;
  int64_t unit_ms = 1;
  for (int precision = node.schema[column].type.precision; precision < 3; ++precision) unit_ms *= 10;
  for (const InputColumn& source : ListSourceColumns(node, column)) {
    unit_ms = std::max(unit_ms, FindTimeUnitMs(*source.node, source.column));
  }
  return unit_ms;
}

std::optional<OutputWindowColumns> FindWindowColumns(const LogicalNode& root, const std::vector<int>& columns) {
  std::optional<OutputWindowColumns> window;
  for (const int column : columns) {
    const std::optional<WindowRole> role = FindWindowRole(root, column);
    if (!role) continue;
    if (!window) window = {.spec = role->spec};
    int& target = *std::array{&window->start_column, &window->end_column, &window->time_column}[role->index];
    if (target < 0 && role->spec.size == window->spec.size) target = column;
  }
  if (!window) return std::nullopt;
  const bool has_end = window->end_column >= 0 || window->time_column >= 0;
  if (window->spec.kind == WindowKind::kCumulate && !has_end) return std::nullopt;
  if (window->spec.kind == WindowKind::kSession && (!has_end || window->start_column < 0)) return std::nullopt;
  window->start_unit_ms = FindTimeUnitMs(root, window->start_column);
  window->end_unit_ms = FindTimeUnitMs(root, window->end_column >= 0 ? window->end_column : window->time_column);
  return window;
}

// Returns the column of the input with `input_index` that partitions the node's state as `column` does, or -1.
int FindKeySource(const LogicalNode& node, int column, size_t input_index) {
  if (GetIf<UnionNode>(node) != nullptr) return column;
  if (const auto* unnest = GetIf<UnnestNode>(node))
    return std::ranges::count(unnest->array_columns, column) == 0 ? column : -1;
  const int left_count = GetColumnCount(*node.inputs[0]);
  if (const JoinCondition* join = FindJoinCondition(node)) {
    const bool is_left = column < left_count;
    if (join->type == JoinType::kFull || join->type == (is_left ? JoinType::kRight : JoinType::kLeft)) return -1;
    const auto key = std::ranges::find_if(join->keys, [&](const JoinKey& candidate) {
      return column == (is_left ? candidate.left_column : left_count + candidate.right_column);
    });
    if (key == join->keys.end()) return -1;
    return input_index == 0 ? key->left_column : key->right_column;
  }
  if (const std::optional<GroupAggregateNode> aggregate = FindGrouping(node)) {
    return column < std::ssize(aggregate->key_columns) ? aggregate->key_columns[column] : -1;
  }
  const auto* assign = GetIf<WindowAssignNode>(node);
  if (assign != nullptr && assign->window.kind != WindowKind::kSession) return column < left_count ? column : -1;
  return std::visit(
      [&](const auto& operation) {
        if constexpr (requires { operation.key_columns; }) {
          if (std::ranges::count(operation.key_columns, column) > 0) return column;
        }
        return -1;
      },
      node.operation);
}

// Appends `key` as an expression over each query input. Returns false if some operator combines rows across its values.
bool TraceKey(const LogicalNode& node, const ExpressionPtr& key, std::vector<ExpressionPtr>& input_keys) {
  if (IsQueryInput(node)) {
    input_keys.push_back(key);
    return !CanFail(*key);
  }
  if (const auto* calc = GetIf<CalcNode>(node)) {
    return TraceKey(*node.inputs[0], InlineProjections(key, *calc), input_keys);
  }
  for (size_t index = 0; index < node.inputs.size(); ++index) {
    const auto is_key = [&](int column) { return FindKeySource(node, column, index) >= 0; };
    if (!std::ranges::all_of(CollectColumns(*key), is_key)) return false;
    const ExpressionPtr input_key = ReplaceColumns(key, [&](const Expression& column) {
      return MakeColumnReference(FindKeySource(node, column.column_index, index), column.type);
    });
    if (!TraceKey(*node.inputs[index], input_key, input_keys)) return false;
  }
  return true;
}

// `input` has the event time, over the output of `node`, of the nearest operator above it that assigns windows.
void CollectInputs(const LogicalNodePtr& node, QueryInput input, std::vector<QueryInput>& inputs) {
  if (IsQueryInput(*node)) {
    input.node = node;
    return inputs.push_back(std::move(input));
  }
  const auto assign_window = [&](const WindowSpec& spec, int time_column) {
    if (input.event_time) input.lookback_ms += spec.size;
    input.event_time = ReferToColumn(*node->inputs[0], time_column);
  };
  const auto* aggregate = GetIf<WindowAggregateNode>(*node);
  if (const auto* assign = GetIf<WindowAssignNode>(*node)) {
    assign_window(assign->window, assign->time_column);
  } else if (aggregate != nullptr && aggregate->time_column >= 0) {
    assign_window(aggregate->window.spec, aggregate->time_column);
  } else if (const auto* calc = GetIf<CalcNode>(*node); calc != nullptr && input.event_time) {
    input.event_time = InlineProjections(input.event_time, *calc);
  } else if (input.event_time && (aggregate != nullptr || FindJoinCondition(*node) != nullptr)) {
    input.event_time = nullptr;
  }
  for (const LogicalNodePtr& child : node->inputs) CollectInputs(child, input, inputs);
}

}  // namespace

QueryLineage TraceLineage(const LogicalNodePtr& root, const std::vector<int>& columns) {
  QueryLineage lineage{.window = FindWindowColumns(*root, columns)};
  CollectInputs(root, {}, lineage.inputs);
  for (const int column : columns) {
    std::vector<ExpressionPtr> input_keys;
    if (!TraceKey(*root, ReferToColumn(*root, column), input_keys)) continue;
    lineage.key_columns.push_back(column);
    for (size_t index = 0; index < input_keys.size(); ++index) lineage.inputs[index].keys.push_back(input_keys[index]);
  }
  return lineage;
}

bool IsQueryInput(const LogicalNode& node) {
  return GetIf<ScanNode>(node) != nullptr || (GetIf<CalcNode>(node) != nullptr && IsQueryInput(*node.inputs[0]));
}

double FindSumRoundoff(const LogicalNode& node, int column) {
  double roundoff = 0;
  if (const AggregateCall* call = FindAggregateCall(node, column)) {
    const bool is_sum = call->function == AggregateFunction::kSum || call->function == AggregateFunction::kSumZero ||
                        call->function == AggregateFunction::kAvg;
    if (is_sum && call->result_type.kind == TypeKind::kDouble) roundoff = std::numeric_limits<double>::epsilon() / 2;
    if (is_sum && call->result_type.kind == TypeKind::kFloat) roundoff = std::numeric_limits<float>::epsilon() / 2;
  }
  for (const InputColumn& source : ListSourceColumns(node, column)) {
    roundoff = std::max(roundoff, FindSumRoundoff(*source.node, source.column));
  }
  return roundoff;
}

bool CanPadColumn(const LogicalNode& node, int column) {
  if (const JoinCondition* join = FindJoinCondition(node)) {
    const bool is_left = column < GetColumnCount(*node.inputs[0]);
    if (join->type == JoinType::kFull || join->type == (is_left ? JoinType::kRight : JoinType::kLeft)) return true;
  }
  return std::ranges::any_of(ListSourceColumns(node, column),
                             [](const InputColumn& source) { return CanPadColumn(*source.node, source.column); });
}

bool IsCountColumn(const LogicalNode& node, int column) {
  if (const AggregateCall* call = FindAggregateCall(node, column)) return call->function == AggregateFunction::kCount;
  const std::vector<InputColumn> sources = ListSourceColumns(node, column);
  return IsCopiedColumn(node, column) && sources.size() == 1 && IsCountColumn(*sources[0].node, sources[0].column);
}

bool TriggersRowLossDefect(const LogicalNode& node, int64_t local_time) {
  if (const auto* aggregate = GetIf<WindowAggregateNode>(node)) {
    const WindowSpec& spec = aggregate->window.spec;
    if (spec.kind != WindowKind::kSession && !spec.is_legacy) {
      const int64_t slice_length = std::gcd(spec.size, spec.step);
      const int64_t slice_end = AlignDown(local_time, slice_length, spec.offset) + slice_length;
      if ((spec.GetFireTime(slice_end) + 1) % slice_length != 0) return true;
    }
  }
  return std::ranges::any_of(node.inputs,
                             [&](const LogicalNodePtr& input) { return TriggersRowLossDefect(*input, local_time); });
}

}  // namespace lockstep
