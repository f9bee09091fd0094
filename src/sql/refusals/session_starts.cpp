#include "plan/fingerprint.h"
#include "sql/planner/calc.h"
#include "sql/refusals/refusal_rules.h"

// Flink's window join, Top-N and deduplication identify a window by its end alone. Two sessions can share that end.
namespace lockstep {
namespace {

// An output column of the node that computes it.
struct ColumnOrigin {
  const LogicalNode* node = nullptr;
  int column = -1;

  bool operator==(const ColumnOrigin& other) const = default;
};

// Follows `column` through the operators that copy it within its window.
ColumnOrigin FindOrigin(const LogicalNode& node, int column) {
  const auto& operation = node.operation;
  int input_column = -1;
  if (const auto* calc = std::get_if<CalcNode>(&operation)) {
    input_column = calc->projections[column]->column_index;
  } else if (const auto* aggregate = std::get_if<WindowAggregateNode>(&operation);
             aggregate != nullptr && aggregate->time_column < 0) {
    if (column < std::ssize(aggregate->key_columns)) input_column = aggregate->key_columns[column];
    if (column == std::ssize(node.schema) - 3) input_column = aggregate->window.start_column;
  } else if (std::holds_alternative<WindowTopNNode>(operation) || std::holds_alternative<WindowJoinNode>(operation) ||
             std::holds_alternative<WindowDeduplicateNode>(operation)) {
    input_column = column;
  }
  for (const LogicalNodePtr& input : node.inputs) {
    if (input_column >= 0 && input_column < std::ssize(input->schema)) return FindOrigin(*input, input_column);
    input_column -= static_cast<int>(input->schema.size());
  }
  return {&node, column};
}

// One input of an operator over sessions.
struct SessionInput {
  LogicalNodePtr node;
  int start_column = -1;
  std::vector<int> key_columns;
};

bool IsStartText(const SessionInput& input, size_t key_index) {
  const Expressions columns = ViewAsCalc(input.node).projections;
  const Expression& key = *columns[input.key_columns[key_index]];
  return key.function_name == "CAST" && key.type.kind == TypeKind::kString &&
         ToString(*key.arguments[0]) == ToString(*columns[input.start_column]);
}

// Returns text that identifies the sessions of `input` and the index of each of their keys among its own, or
// std::nullopt if it lacks one of them.
std::optional<std::string> IdentifyKeyedSessions(const SessionInput& input) {
  const LogicalNode& sessions = *FindOrigin(*input.node, input.start_column).node;
  const auto* aggregate = std::get_if<WindowAggregateNode>(&sessions.operation);
  const auto* assign = std::get_if<WindowAssignNode>(&sessions.operation);
  if (aggregate == nullptr && assign == nullptr) return std::nullopt;
  const std::vector<int>& keys = aggregate != nullptr ? aggregate->key_columns : assign->key_columns;
  const Expressions columns = MakeReferences(*sessions.inputs[0]);
  // By the index of the key of `input`. The event time comes first.
  std::map<int64_t, ExpressionPtr> inputs = {
      {-1, columns[aggregate != nullptr ? aggregate->time_column : assign->time_column]}};
  for (int index = 0; index < std::ssize(keys); ++index) {
    const auto key =
        std::ranges::find(input.key_columns, ColumnOrigin{&sessions, aggregate != nullptr ? index : keys[index]},
                          [&](int column) { return FindOrigin(*input.node, column); });
    if (key == input.key_columns.end()) return std::nullopt;
    inputs[key - input.key_columns.begin()] = columns[keys[index]];
  }
  std::string key_indexes;
  CalcNode calc;
  for (const auto& [index, column] : inputs) {
    key_indexes += fmt::format("{},", index);
    calc.projections.push_back(column);
  }
  return key_indexes + ComputeFingerprint(LogicalNode{std::move(calc), sessions.inputs});
}

// Whether rows of `inputs` with equal keys and window ends have equal starts.
bool DeterminesStart(const std::vector<SessionInput>& inputs) {
  for (size_t index = 0; index < inputs[0].key_columns.size(); ++index) {
    if (IsStartText(inputs.front(), index) && IsStartText(inputs.back(), index)) return true;
  }
  const std::optional<std::string> sessions = IdentifyKeyedSessions(inputs.front());
  return sessions && sessions == IdentifyKeyedSessions(inputs.back());
}

// Returns the rewrite that `node` needs, or nullptr.
template <typename Operation>
const char* FindRewrite(const Operation& operation, const LogicalNode& node) {
  if constexpr (std::is_same_v<Operation, WindowJoinNode>) {
    std::vector<SessionInput> inputs = {{node.inputs[0], operation.left_window.start_column},
                                        {node.inputs[1], operation.right_window.start_column}};
    for (const JoinKey& key : operation.condition.keys) {
      inputs[0].key_columns.push_back(key.left_column);
      inputs[1].key_columns.push_back(key.right_column);
    }
    if (operation.left_window.spec.kind == WindowKind::kSession && !DeterminesStart(inputs))
      return "also equate CAST(window_start AS STRING) of both sides";
  } else if constexpr (std::is_same_v<Operation, WindowTopNNode> || std::is_same_v<Operation, WindowDeduplicateNode>) {
    if (operation.window.spec.kind == WindowKind::kSession &&
        !DeterminesStart({{node.inputs[0], operation.window.start_column, operation.key_columns}}))
      return "add the keys of SESSION, or CAST(window_start AS STRING), to PARTITION BY";
  }
  return nullptr;
}

}  // namespace

Refusals FindConfusableSessions(const LogicalNodePtr& root) {
  Refusals refusals;
  for (const LogicalNodePtr& input : root->inputs)
    std::ranges::move(FindConfusableSessions(input), std::back_inserter(refusals));
  if (const char* rewrite =
          std::visit([&](const auto& operation) { return FindRewrite(operation, *root); }, root->operation)) {
    refusals.push_back(
        {root->location,
         fmt::format("Flink ignores window_start here, and so takes sessions with the same end for one window; {}",
                     rewrite)});
  }
  return refusals;
}

}  // namespace lockstep
