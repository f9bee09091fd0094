#include "sql/planner/bound_conditions.h"

#include <algorithm>

#include "sql/planner/rewrites.h"
#include "sql/relation/condition_normalization.h"
#include "sql/relation/dependence_prover.h"

namespace lockstep {
namespace {

bool IsBooleanLiteral(const Expression& value, bool expected) {
  return IsLiteral(value) && !value.literal.IsNull() && value.literal.Get<bool>() == expected;
}

// Returns the value that `call` tests for NULL, or nullptr.
ExpressionPtr FindTestedValue(const Expression& call) {
  if (call.function_name == "IS NULL" || call.function_name == "IS NOT NULL") return call.arguments[0];
  for (size_t index = 0; call.function_name.ends_with(" DISTINCT FROM") && index < 2; ++index) {
    if (IsLiteral(*call.arguments[index]) && call.arguments[index]->literal.IsNull()) return call.arguments[1 - index];
  }
  return nullptr;
}

ExpressionPtr FoldConditions(const ExpressionPtr& value, const RelationColumns& columns) {
  if (value->kind != Expression::Kind::kCall) return value;
  const std::string& name = value->function_name;
  if (const ExpressionPtr tested = FindTestedValue(*value); tested && IsDeclaredNotNull(*tested, columns))
    return MakeLiteral({name == "IS NOT NULL" || name == "IS DISTINCT FROM"}, value->type);
  Expression call = *value;
  Expressions& arguments = call.arguments;
  for (ExpressionPtr& argument : arguments) argument = FoldConditions(argument, columns);
  if (name == "AND" || name == "OR") {
    const bool decisive = name == "OR";
    if (std::ranges::any_of(arguments, [&](const auto& operand) { return IsBooleanLiteral(*operand, decisive); }))
      return MakeLiteral({decisive}, call.type);
    std::erase_if(arguments, [&](const ExpressionPtr& operand) { return IsBooleanLiteral(*operand, !decisive); });
    if (arguments.empty()) return MakeLiteral({!decisive}, call.type);
  }
  for (int index = static_cast<int>(arguments.size()) - 3; IsCase(call) && index >= 0; index -= 2) {
    const auto condition = arguments.begin() + index;
    if (IsBooleanLiteral(**condition, true)) {
      arguments.resize(index + 2);
      arguments.erase(condition);
    } else if (IsLiteral(**condition)) {
      arguments.erase(condition, condition + 2);
    }
  }
  if (arguments == value->arguments) return value;
  if (arguments.size() == 1 && value->arguments.size() > 1) return arguments[0];
  call.node_count = 1;
  for (const ExpressionPtr& argument : arguments) call.node_count += argument->node_count;
  ExpressionPtr result = std::make_shared<Expression>(std::move(call));
  if (!ReadsOnlyColumns(*result, 0, 0) || CanFail(*result)) return result;
  return MakeLiteral(EvaluateConstant(result, {}), result->type);
}

// `is_above_window` tells whether `relation` lies between an aggregate and its FindSlicingWindow.
RelationPtr FoldRelation(const RelationPtr& relation, bool is_above_window) {
  RelationOperation operation = relation->operation;
  is_above_window &= !std::holds_alternative<WindowRelation>(operation);
  is_above_window |= FindSlicingWindow(*relation) != nullptr;
  std::vector<RelationPtr> inputs = relation->inputs;
  for (RelationPtr& input : inputs) input = FoldRelation(input, is_above_window);
  bool has_changed = inputs != relation->inputs;
  const auto fold = [&](ExpressionPtr& value) {
    if (!is_above_window || FindReadWindow(*value, *relation->inputs[0]) == nullptr) return;
    const ExpressionPtr original = std::exchange(value, FoldConditions(value, relation->inputs[0]->columns));
    has_changed |= value != original;
  };
  if (auto* aggregate = std::get_if<AggregateRelation>(&operation); aggregate != nullptr && is_above_window) {
    std::ranges::for_each(aggregate->keys, fold);
    // COUNT only tests its argument for NULL.
    for (AggregateTerm& term : aggregate->terms) {
      if (term.function != AggregateFunction::kCount || term.is_distinct || !term.argument ||
          !IsDeclaredNotNull(*term.argument, relation->inputs[0]->columns) ||
          FindReadWindow(*term.argument, *relation->inputs[0]) == nullptr)
        continue;
      term.argument = nullptr;
      has_changed = true;
    }
  }
  if (auto* project = std::get_if<ProjectRelation>(&operation)) std::ranges::for_each(project->expressions, fold);
  auto* filter = std::get_if<FilterRelation>(&operation);
  if (filter != nullptr) std::ranges::for_each(filter->conjuncts, fold);
  if (!has_changed) return relation;
  if (filter == nullptr) return MakeRelation(std::move(operation), std::move(inputs), relation->location);
  std::erase_if(filter->conjuncts, [](const ExpressionPtr& conjunct) { return IsBooleanLiteral(*conjunct, true); });
  return MakeFilter(inputs[0], std::move(filter->conjuncts), relation->location);
}

}  // namespace

const WindowRelation* FindReadWindow(const Expression& expression, const Relation& input) {
  if (std::holds_alternative<FilterRelation>(input.operation)) return FindReadWindow(expression, *input.inputs[0]);
  if (const auto* project = std::get_if<ProjectRelation>(&input.operation)) {
    for (const int column : CollectColumns(expression)) {
      if (const WindowRelation* window = FindReadWindow(*project->expressions[column], *input.inputs[0])) return window;
    }
  }
  const auto* window = std::get_if<WindowRelation>(&input.operation);
  return window != nullptr && !ReadsOnlyColumns(expression, 0, input.inputs[0]->column_count()) ? window : nullptr;
}

const Relation* FindSlicingWindow(const Relation& relation) {
  const auto* aggregate = std::get_if<AggregateRelation>(&relation.operation);
  if (aggregate == nullptr || aggregate->legacy_time) return nullptr;
  const Relation* input = relation.inputs[0].get();
  while (std::holds_alternative<ProjectRelation>(input->operation) ||
         std::holds_alternative<FilterRelation>(input->operation)) {
    input = input->inputs[0].get();
  }
  const auto* window = std::get_if<WindowRelation>(&input->operation);
  return window != nullptr && DependsOnSlicing(*aggregate, window->window) ? input : nullptr;
}

RelationPtr FoldBoundConditions(const RelationPtr& relation) {
  return FoldRelation(relation, /*is_above_window=*/false);
}

}  // namespace lockstep
