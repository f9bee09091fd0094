#include "sql/relation/constant_columns.h"

#include <algorithm>

#include "sql/relation/condition_normalization.h"

namespace lockstep {
namespace {

// Adds to `columns` the inputs of each value that `conjuncts` restrict to one constant.
void InsertEquatedColumns(const Expressions& conjuncts, std::set<int>& columns) {
  std::set<std::pair<std::string, std::string>> ordered_pairs;
  for (const ExpressionPtr& conjunct : conjuncts) {
    const bool is_negated = conjunct->function_name == "NOT" || conjunct->function_name == "IS FALSE";
    const Expression& call = is_negated ? *conjunct->arguments[0] : *conjunct;
    ExpressionSet distinct_operands;
    for (const ExpressionPtr& argument : call.arguments) {
      if (!IsLiteral(*argument) || !argument->literal.IsNull()) distinct_operands.FindOrAdd(argument);
    }
    const Expressions& operands = distinct_operands.expressions();
    if (operands.size() != 2) continue;
    const std::string& name = call.function_name;
    bool is_equality = is_negated ? name == "<>" || name == "IS DISTINCT FROM"
                                  : name == "=" || name == "IN" || name == "IS NOT DISTINCT FROM";
    if (!is_negated && (name == "<=" || name == ">=")) {
      const std::string lower = ToString(*operands[name == "<=" ? 0 : 1]);
      const std::string upper = ToString(*operands[name == "<=" ? 1 : 0]);
      ordered_pairs.emplace(lower, upper);
      is_equality = ordered_pairs.contains({upper, lower});
    }
    for (size_t index = 0; is_equality && index < 2; ++index) {
      if (operands[index]->pending_cast_length || !IsConstantExpression(*operands[1 - index], columns)) continue;
      for (const int column : CollectColumns(*operands[index])) columns.insert(column);
    }
  }
}

// Applies InsertEquatedColumns to the condition of `relation`, if it is a filter or a join.
void InsertConditionColumns(const Relation& relation, std::set<int>& columns) {
  Expressions conjuncts;
  if (const auto* filter = std::get_if<FilterRelation>(&relation.operation)) conjuncts = filter->conjuncts;
  if (const auto* join = std::get_if<JoinRelation>(&relation.operation)) conjuncts = join->conjuncts;
  if (conjuncts.empty()) return;
  RelationColumns input_columns;
  for (const RelationPtr& input : relation.inputs) std::ranges::copy(input->columns, std::back_inserter(input_columns));
  // The second pass also follows an equality with a column that the first has found.
  InsertEquatedColumns(conjuncts, columns);
  InsertEquatedColumns(NormalizeCondition(CombineOperands(conjuncts, "AND"), input_columns), columns);
}

std::set<int> FindConstantOutputs(const Expressions& outputs, const Relation& input, std::set<int> known_outputs) {
  std::set<int> input_columns;
  for (const int index : known_outputs) {
    if (index < std::ssize(outputs) && IsColumn(*outputs[index])) input_columns.insert(outputs[index]->column_index);
  }
  input_columns = FindPossiblyConstantColumns(input, std::move(input_columns));
  for (int index = 0; index < std::ssize(outputs); ++index) {
    if (IsLiteral(*outputs[index]) && outputs[index]->type.kind == TypeKind::kString) continue;
    if (IsConstantExpression(*outputs[index], input_columns)) known_outputs.insert(index);
  }
  return known_outputs;
}

}  // namespace

bool IsConstantExpression(const Expression& expression, const std::set<int>& constant_columns) {
  return std::ranges::all_of(CollectColumns(expression), [&](int column) { return constant_columns.contains(column); });
}

std::set<int> FindPossiblyConstantColumns(const Relation& relation, std::set<int> known_columns) {
  if (const auto* project = std::get_if<ProjectRelation>(&relation.operation))
    return FindConstantOutputs(project->expressions, *relation.inputs[0], std::move(known_columns));
  if (const auto* aggregate = std::get_if<AggregateRelation>(&relation.operation))
    return FindConstantOutputs(aggregate->keys, *relation.inputs[0], std::move(known_columns));
  InsertConditionColumns(relation, known_columns);
  std::set<int> columns = known_columns;
  int offset = 0;
  for (const RelationPtr& input : relation.inputs) {
    std::set<int> input_columns;
    for (const int column : known_columns) {
      if (column >= offset && column < offset + input->column_count()) input_columns.insert(column - offset);
    }
    for (const int column : FindPossiblyConstantColumns(*input, std::move(input_columns)))
      columns.insert(column + offset);
    if (std::holds_alternative<JoinRelation>(relation.operation)) offset += input->column_count();
  }
  InsertConditionColumns(relation, columns);
  columns.erase(columns.lower_bound(relation.column_count()), columns.end());
  return columns;
}

}  // namespace lockstep
