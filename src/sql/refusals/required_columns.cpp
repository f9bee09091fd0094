#include "sql/refusals/required_columns.h"

#include <algorithm>

#include "sql/planner/contradiction.h"

namespace lockstep {
namespace {

Expressions CollectFacts(const Relation& relation);

void AppendInputFacts(const Relation& relation, size_t input_index, Expressions& facts) {
  const int offset = input_index == 0 ? 0 : relation.inputs[0]->column_count();
  for (const ExpressionPtr& fact : CollectFacts(*relation.inputs[input_index]))
    facts.push_back(ShiftColumns(fact, offset));
}

Expressions CollectUnionFacts(const Relation& relation) {
  Expressions alternatives;
  for (const RelationPtr& input : relation.inputs) {
    const Expressions facts = CollectFacts(*input);
    if (facts.empty()) return {};
    alternatives.push_back(CombineOperands(facts, "AND"));
  }
  return {CombineOperands(alternatives, "OR")};
}

Expressions CollectFacts(const Relation& relation) {
  const RelationOperation& operation = relation.operation;
  if (relation.inputs.empty() || std::holds_alternative<UnnestRelation>(operation)) return {};
  if (std::holds_alternative<UnionRelation>(operation)) return CollectUnionFacts(relation);
  Expressions facts;
  if (const auto* join = std::get_if<JoinRelation>(&operation)) {
    if (!PadsLeftSide(join->type)) AppendInputFacts(relation, 0, facts);
    if (!PadsRightSide(join->type) && OutputsRightSide(join->type)) AppendInputFacts(relation, 1, facts);
    if (join->type == JoinType::kInner) std::ranges::copy(join->conjuncts, std::back_inserter(facts));
    return facts;
  }
  facts = CollectFacts(*relation.inputs[0]);
  if (const auto* project = std::get_if<ProjectRelation>(&operation))
    return ForwardConjuncts(facts, project->expressions);
  if (const auto* aggregate = std::get_if<AggregateRelation>(&operation))
    return ForwardConjuncts(facts, aggregate->keys);
  if (const auto* filter = std::get_if<FilterRelation>(&operation))
    std::ranges::copy(filter->conjuncts, std::back_inserter(facts));
  return facts;
}

// Returns the values over the concatenated inputs of `relation` that it computes for `required_outputs`.
Expressions ListInputValues(const Relation& relation, const std::set<int>& required_outputs) {
  RelationOperation operation = relation.operation;
  const bool is_aggregate = std::holds_alternative<AggregateRelation>(operation);
  const int forwarded_count =
      std::holds_alternative<JoinRelation>(operation) ? relation.column_count() : relation.inputs[0]->column_count();
  std::visit(
      [&](auto& typed) {
        if constexpr (requires { typed.conjuncts; }) typed.conjuncts = {MakeCondition(typed.conjuncts)};
        if constexpr (requires { typed.terms; }) {
          int column = is_aggregate ? static_cast<int>(typed.keys.size()) : forwarded_count;
          for (AggregateTerm& term : typed.terms) {
            if (!required_outputs.contains(column++)) term = {};
            if (term.function == AggregateFunction::kCount && term.argument && !term.is_distinct)
              term.argument = MakeCall("IS NULL", {term.argument});
          }
        }
      },
      operation);
  Expressions values;
  for (const ExpressionPtr* value : CollectExpressions(operation)) values.push_back(*value);
  for (const int column : required_outputs) {
    if (!is_aggregate && column < forwarded_count) values.push_back(relation.MakeReference(column));
  }
  return values;
}

}  // namespace

void RequiredColumnTracer::TraceQuery(const Relation& query) {
  TraceValues(query, MakeIdentityProjection(query).expressions);
}

bool RequiredColumnTracer::ContainsTarget(const Relation& relation) const {
  return is_target_(relation) ||
         std::ranges::any_of(relation.inputs, [&](const RelationPtr& input) { return ContainsTarget(*input); });
}

void RequiredColumnTracer::TraceValues(const Relation& relation, const Expressions& values) {
  if (!ContainsTarget(relation)) return;
  if (std::holds_alternative<ProjectRelation>(relation.operation))
    return TraceValues(*relation.inputs[0], SubstituteProjection(values, relation));
  if (std::holds_alternative<UnionRelation>(relation.operation)) {
    for (const RelationPtr& input : relation.inputs) TraceValues(*input, values);
    return;
  }
  const std::set<int> required_outputs = prover_.FindRequiredColumns(values, DescribeOutputRows(relation));
  if (is_target_(relation)) visit_(relation, required_outputs);
  if (std::ranges::none_of(relation.inputs, [&](const RelationPtr& input) { return ContainsTarget(*input); })) return;
  const Expressions input_values = ListInputValues(relation, required_outputs);
  if (relation.inputs.size() == 1) return TraceValues(*relation.inputs[0], input_values);
  const std::set<int> required_inputs = prover_.FindRequiredColumns(input_values, DescribeInputRows(relation));
  int offset = 0;
  for (const RelationPtr& input : relation.inputs) {
    Expressions references;
    for (int column = 0; column < input->column_count(); ++column) {
      if (required_inputs.contains(offset + column)) references.push_back(input->MakeReference(column));
    }
    TraceValues(*input, references);
    offset += input->column_count();
  }
}

DependenceProver::Rows DescribeOutputRows(const Relation& relation) {
  return {relation.columns, CollectFacts(relation)};
}

DependenceProver::Rows DescribeInputRows(const Relation& relation) {
  DependenceProver::Rows rows;
  for (size_t index = 0; index < relation.inputs.size(); ++index) {
    std::ranges::copy(relation.inputs[index]->columns, std::back_inserter(rows.columns));
    AppendInputFacts(relation, index, rows.facts);
  }
  return rows;
}

Expressions SubstituteProjection(const Expressions& values, const Relation& relation) {
  Expressions input_values;
  for (const ExpressionPtr& value : values) {
    try {
      input_values.push_back(
          SubstituteColumns(value, std::get<ProjectRelation>(relation.operation).expressions, relation.location));
    } catch (const PlanError&) {
      continue;  // It proves nothing, and a rule must not throw.
    }
  }
  return input_values;
}

}  // namespace lockstep
