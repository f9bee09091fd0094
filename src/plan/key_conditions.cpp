#include "plan/key_conditions.h"

#include <algorithm>
#include <functional>

#include "expression/connective.h"
#include "plan/fingerprint.h"

namespace lockstep {
namespace {

using Expressions = std::vector<ExpressionPtr>;
// Receives a key condition over the aggregate's output, and returns whether to remove it.
using ConditionVisitor = std::function<bool(const ExpressionPtr& condition)>;

void CollectConjuncts(const ExpressionPtr& condition, Expressions& conjuncts) {
  if (condition->function_name != "AND") return conjuncts.push_back(condition);
  for (const ExpressionPtr& argument : condition->arguments) CollectConjuncts(argument, conjuncts);
}

ExpressionPtr CombineConjuncts(const Expressions& conjuncts) {
  if (conjuncts.empty()) return nullptr;
  return conjuncts.size() == 1 ? conjuncts.front() : CombineConditions("AND", conjuncts);
}

// `keys` are over the output of `node`. Visits the conditions in the order of their evaluation.
LogicalNodePtr VisitFilters(const LogicalNodePtr& node, Expressions keys, const ConditionVisitor& visit) {
  if (!std::holds_alternative<CalcNode>(node->operation)) return node;
  auto copy = std::make_shared<LogicalNode>(*node);
  auto& calc = std::get<CalcNode>(copy->operation);
  for (ExpressionPtr& key : keys) {
    if (key)
      key = ReplaceColumns(key, [&](const Expression& column) { return calc.projections.at(column.column_index); });
  }
  copy->inputs.front() = VisitFilters(node->inputs.front(), keys, visit);
  Expressions conjuncts;
  if (calc.filter) CollectConjuncts(calc.filter, conjuncts);
  const size_t removed_count = std::erase_if(conjuncts, [&](const ExpressionPtr& conjunct) {
    const ExpressionPtr condition = ExpressByKeys(conjunct, keys);
    return condition != nullptr && visit(condition);
  });
  if (removed_count > 0) calc.filter = CombineConjuncts(conjuncts);
  return copy;
}

// Returns the input column of each output column of the aggregate `node` that identifies a group, or else nullptr.
Expressions ListGroupColumns(const LogicalNode& node) {
  const auto& aggregate = std::get<WindowAggregateNode>(node.operation);
  const auto reference_input = [&](int column) {
    return MakeColumnReference(column, node.inputs.front()->schema.at(column).type);
  };
  Expressions columns(node.schema.size());
  std::ranges::transform(aggregate.key_columns, columns.begin(), reference_input);
  if (aggregate.time_column < 0) {
    columns.end()[-3] = reference_input(aggregate.window.start_column);
    columns.end()[-2] = reference_input(aggregate.window.end_column);
  }
  return columns;
}

// Returns `calc` with all columns of `input` as its projections.
LogicalNodePtr ProjectAllColumns(const LogicalNodePtr& input, CalcNode calc) {
  for (int column = 0; column < std::ssize(input->schema); ++column)
    calc.projections.push_back(MakeColumnReference(column, input->schema[column].type));
  return std::make_shared<LogicalNode>(LogicalNode{std::move(calc), {input}, input->schema, input->location});
}

}  // namespace

ExpressionPtr ExpressByKeys(const ExpressionPtr& expression, const Expressions& keys) {
  if (expression->kind == Expression::Kind::kLiteral) return expression;
  const auto key = std::ranges::find(keys, ComputeFingerprint(*expression), [](const ExpressionPtr& other) {
    return other ? ComputeFingerprint(*other) : "";
  });
  if (key != keys.end())
    return MakeColumnReference(static_cast<int>(key - keys.begin()), expression->type, expression->is_serialized);
  if (expression->kind == Expression::Kind::kColumn) return nullptr;
  auto copy = std::make_shared<Expression>(*expression);
  for (ExpressionPtr& argument : copy->arguments) {
    argument = ExpressByKeys(argument, keys);
    if (argument == nullptr) return nullptr;
  }
  return copy;
}

LogicalNodePtr FilterOutput(const LogicalNodePtr& node, ExpressionPtr condition) {
  return condition ? ProjectAllColumns(node, {.filter = std::move(condition)}) : node;
}

LogicalNodePtr HoistKeyConditions(const LogicalNodePtr& root, MaskSelector& selector, Expressions* hoisted_conditions) {
  const bool is_aggregate = std::holds_alternative<WindowAggregateNode>(root->operation);
  if (!is_aggregate && !std::holds_alternative<CalcNode>(root->operation) &&
      !std::holds_alternative<UnionNode>(root->operation)) {
    return root;
  }
  auto copy = std::make_shared<LogicalNode>(*root);
  for (LogicalNodePtr& input : copy->inputs) input = HoistKeyConditions(input, selector, hoisted_conditions);
  if (!is_aggregate) return copy;
  Expressions conditions;
  copy->inputs.front() =
      VisitFilters(copy->inputs.front(), ListGroupColumns(*root), [&](const ExpressionPtr& condition) {
        const bool is_selected = selector.SelectNext();
        if (is_selected) conditions.push_back(condition);
        return is_selected;
      });
  if (hoisted_conditions != nullptr) std::ranges::copy(conditions, std::back_inserter(*hoisted_conditions));
  const ExpressionPtr condition = CombineConjuncts(conditions);
  if (condition && CanFail(*condition)) {
    // A record must fail before a checkpoint covers it, so that the error names it and it can be skipped.
    const Expressions columns = ListGroupColumns(*root);
    const auto get_input = [&](const Expression& column) {
      return MakeColumnReference(columns.at(column.column_index)->column_index, column.type, column.is_serialized);
    };
    copy->inputs.front() = ProjectAllColumns(copy->inputs.front(), {.checks = {ReplaceColumns(condition, get_input)}});
  }
  return FilterOutput(copy, condition);
}

ExpressionPtr LiftKeyConditions(const LogicalNode& node) {
  if (!std::holds_alternative<WindowAggregateNode>(node.operation)) return nullptr;
  MaskSelector selector{-1};
  const LogicalNodePtr output = HoistKeyConditions(std::make_shared<LogicalNode>(node), selector);
  const auto* calc = std::get_if<CalcNode>(&output->operation);
  return calc != nullptr ? calc->filter : nullptr;
}

}  // namespace lockstep
