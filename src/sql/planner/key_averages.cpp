#include <algorithm>
#include <map>
#include <set>

#include "sql/planner/calc.h"
#include "sql/planner/rewrites.h"

// Flink's planner can replace the average of a grouping key by the key. For BIGINT the two differ only if the sum
// wraps.
namespace lockstep {
namespace {

using ColumnReplacements = std::map<int, ExpressionPtr>;

// With `feeds_state`, each replacement has the value of its column or fails.
ColumnReplacements ListKeyAverages(const auto* aggregate, const LogicalNode& node, bool feeds_state) {
  ColumnReplacements replacements;
  if (aggregate == nullptr) return replacements;
  const std::vector<int>& keys = aggregate->key_columns;
  const Expressions columns = MakeReferences(node);
  int column = static_cast<int>(keys.size()) - 1;
  for (const AggregateCall& call : aggregate->aggregates) {
    const ExpressionPtr& average = columns[++column];
    const auto key_column = std::ranges::find(keys, call.argument_column);
    if (call.key_replacement == KeyReplacement::kAbsent || key_column == keys.end()) continue;
    const ExpressionPtr& key = columns[key_column - keys.begin()];
    replacements[column] = call.key_replacement == KeyReplacement::kPresent && !feeds_state
                               ? key
                               : MakeAgreementCheck({average, key}, CheckKind::kWrappedKeyAverage);
  }
  return replacements;
}

ColumnReplacements ListKeyAverages(const LogicalNode& node, bool feeds_state) {
  if (const auto* aggregate = std::get_if<GroupAggregateNode>(&node.operation))
    return ListKeyAverages(aggregate, node, feeds_state);
  return ListKeyAverages(std::get_if<WindowAggregateNode>(&node.operation), node, feeds_state);
}

// Whether `value` being NULL depends only on which columns are NULL, and not on their values.
bool IsNullOnlyByPropagation(const ExpressionPtr& value) {
  static const std::set<std::string_view> kNames = {"+", "-", "*", "NEGATE", "ABS", "CAST", "COALESCE", "IFNULL"};
  if (IsColumn(*value) || IsLiteral(*value)) return true;
  // A DECIMAL overflow is NULL.
  return kNames.contains(value->function_name) && value->type.kind != TypeKind::kDecimal &&
         std::ranges::all_of(value->arguments, IsNullOnlyByPropagation);
}

// Returns `replacements` with each agreement check reduced to its argument at `index`.
ColumnReplacements SelectAlternative(ColumnReplacements replacements, size_t index) {
  for (auto& [column, replacement] : replacements) {
    if (!IsColumn(*replacement)) replacement = ExpressionPtr(replacement->arguments[index]);
  }
  return replacements;
}

// Unlike SubstituteColumns, it resolves no call again, which would undo GuardResultOverflows.
ExpressionPtr ReplaceAverages(const ExpressionPtr& expression, const ColumnReplacements& replacements) {
  if (!expression) return expression;
  if (expression->function_name.ends_with(" NULL") && IsNullOnlyByPropagation(expression->arguments[0]))
    return expression;
  if (IsColumn(*expression) && replacements.contains(expression->column_index))
    return replacements.at(expression->column_index);
  auto copy = std::make_shared<Expression>(*expression);
  for (ExpressionPtr& argument : copy->arguments) argument = ReplaceAverages(argument, replacements);
  if (copy->arguments == expression->arguments) return expression;
  const auto is_key = [](const auto& entry) { return IsColumn(*entry.second); };
  if (!expression->function_name.ends_with(" NULL") || std::ranges::all_of(replacements, is_key)) return copy;
  // A test for NULL can have the same result for the average and the key although they differ.
  return MakeAgreementCheck({ReplaceAverages(expression, SelectAlternative(replacements, 0)),
                             ReplaceAverages(expression, SelectAlternative(replacements, 1))},
                            CheckKind::kWrappedKeyAverage);
}

void ReplaceAverages(CalcNode& calc, const ColumnReplacements& replacements, bool feeds_state) {
  const auto replace_value = [&](ExpressionPtr& value, const ExpressionPtr& filter) {
    const ExpressionPtr replaced = ReplaceAverages(value, replacements);
    if (!feeds_state) value = replaced;
    if (replaced != value) calc.checks.push_back(filter ? MakeCall("CASE", {filter, replaced}) : replaced);
  };
  replace_value(calc.filter, nullptr);
  for (ExpressionPtr& projection : calc.projections) replace_value(projection, calc.filter);
}

LogicalNodePtr ReplaceNodeAverages(const LogicalNodePtr& root, bool feeds_state, bool feeds_calc) {
  auto node = std::make_shared<LogicalNode>(*root);
  if (!feeds_calc && !ListKeyAverages(*root, feeds_state).empty()) {
    node->operation = CalcNode{nullptr, MakeReferences(*root)};
    node->inputs = {root};
  }
  auto* calc = std::get_if<CalcNode>(&node->operation);
  if (calc != nullptr) {
    const ColumnReplacements replacements = ListKeyAverages(*node->inputs[0], feeds_state);
    if (!replacements.empty()) ReplaceAverages(*calc, replacements, feeds_state);
  }
  const bool is_operator = calc == nullptr && !std::holds_alternative<UnionNode>(node->operation);
  for (LogicalNodePtr& input : node->inputs)
    input = ReplaceNodeAverages(input, feeds_state || is_operator, calc != nullptr);
  return node;
}

}  // namespace

LogicalNodePtr ReplaceKeyAverages(const LogicalNodePtr& root) {
  return ReplaceNodeAverages(root, /*feeds_state=*/false, /*feeds_calc=*/false);
}

}  // namespace lockstep
