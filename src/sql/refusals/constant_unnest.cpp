#include "sql/planner/rewrites.h"
#include "sql/refusals/refusal_rules.h"
#include "sql/relation/dependence_prover.h"

// Flink runs UNNEST of a constant as a regular join, whose rows have no order and no event time, and can expire.
namespace lockstep {
namespace {

bool HasPrimaryKey(const RelationPtr& relation) {
  const auto* scan = std::get_if<ScanRelation>(&relation->operation);
  return (scan != nullptr && !scan->primary_key.empty()) || std::ranges::any_of(relation->inputs, HasPrimaryKey);
}

bool SelectsByOrder(const AggregateTerm& term) {
  return term.function == AggregateFunction::kFirstValue || term.function == AggregateFunction::kLastValue;
}

// `is_affected` tells whether such a join in `relation` would change the query's rows.
Refusals FindAffectedUnnest(const RelationPtr& relation, bool is_affected) {
  const RelationOperation& operation = relation->operation;
  if (const auto* unnest = std::get_if<UnnestRelation>(&operation)) {
    const Relation& input = *relation->inputs[0];
    const ExpressionPtr& array =
        std::get<ProjectRelation>(input.operation).expressions[unnest->arrays.front()->column_index];
    if ((is_affected || HasPrimaryKey(relation)) &&
        DependenceProver().FindRequiredColumns({array}, {input.inputs[0]->columns}).empty()) {
      return {{relation->location,
               "Flink runs UNNEST of a constant as a regular join, which changes the rows of this query; make its "
               "argument read a column, as in ARRAY[IF(column IS NULL, 1, 1), 2]"}};
    }
  }
  if (const auto* aggregate = std::get_if<AggregateRelation>(&operation))
    is_affected |= DependsOnSlicing(*aggregate, {.kind = WindowKind::kHop}) ||
                   std::ranges::any_of(aggregate->terms, SelectsByOrder);
  is_affected |= std::holds_alternative<RankRelation>(operation) || std::holds_alternative<JoinRelation>(operation);
  for (const RelationPtr& input : relation->inputs) {
    if (Refusals refusals = FindAffectedUnnest(input, is_affected); !refusals.empty()) return refusals;
  }
  return {};
}

}  // namespace

Refusals FindConstantUnnest(const RelationPtr& query, bool has_state_ttl) {
  return FindAffectedUnnest(query, /*is_affected=*/has_state_ttl);
}

}  // namespace lockstep
