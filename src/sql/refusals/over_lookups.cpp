#include <algorithm>

#include "sql/planner/projection_pushdown.h"
#include "sql/refusals/refusal_rules.h"
#include "sql/refusals/required_columns.h"
#include "sql/relation/undeclared_nulls.h"

// Flink merges the projections between a filter and an OVER aggregate or a ROW_NUMBER, and computes every subexpression
// without a term below that operator. Lockstep moves the filter below those projections, and merges them upwards.
namespace lockstep {
namespace {

bool HasOverTerms(const Relation& relation) {
  return std::holds_alternative<OverRelation>(relation.operation) ||
         std::holds_alternative<RankRelation>(relation.operation);
}

bool ProjectsOver(const RelationPtr& relation) {
  const bool is_merged =
      FindMergeableProjection(*relation) != nullptr || std::holds_alternative<UnionRelation>(relation->operation);
  return HasOverTerms(*relation) || (is_merged && std::ranges::any_of(relation->inputs, ProjectsOver));
}

// The terms are the columns from `first_term` on.
void AppendStoredLookups(const ExpressionPtr& value, int first_term, Refusals& refusals) {
  if (ReadsOnlyColumns(*value, 0, first_term)) {
    if (std::optional<Refusal> refusal = FindStoredLookupRefusal(value)) refusals.push_back(std::move(*refusal));
    return;
  }
  for (const ExpressionPtr& argument : value->arguments) AppendStoredLookups(argument, first_term, refusals);
}

// `values` are over the output of `relation`.
void TraceToOver(const RelationPtr& relation, const Expressions& values, Refusals& refusals) {
  if (!ProjectsOver(relation)) return;
  if (HasOverTerms(*relation)) {
    const int first_term = relation->inputs[0]->column_count();
    for (const ExpressionPtr& value : values) AppendStoredLookups(value, first_term, refusals);
  } else if (FindMergeableProjection(*relation) != nullptr) {
    TraceToOver(relation->inputs[0], SubstituteProjection(values, *relation), refusals);
  } else {
    for (const RelationPtr& input : relation->inputs) TraceToOver(input, values, refusals);
  }
}

void CollectStoredLookups(const Relation& relation, Refusals& refusals) {
  for (const RelationPtr& input : relation.inputs) CollectStoredLookups(*input, refusals);
  if (std::holds_alternative<FilterRelation>(relation.operation) && ProjectsOver(relation.inputs[0]))
    TraceToOver(relation.inputs[0], MakeIdentityProjection(relation).expressions, refusals);
  // The select list of a QUALIFY is bound above its filter.
  const ProjectRelation* select_list = FindMergeableProjection(relation);
  if (select_list == nullptr || !std::holds_alternative<FilterRelation>(relation.inputs[0]->operation)) return;
  if (const RelationPtr& rank = relation.inputs[0]->inputs[0]; std::holds_alternative<RankRelation>(rank->operation))
    TraceToOver(rank, select_list->expressions, refusals);
}

bool HasLookupAt(const Expression& value, SqlLocation location) {
  const SqlLocation own_location = value.undeclared_null.location;
  return (own_location.line == location.line && own_location.column == location.column) ||
         std::ranges::any_of(value.arguments,
                             [&](const ExpressionPtr& argument) { return HasLookupAt(*argument, location); });
}

bool HasLookupAt(const Relation& relation, SqlLocation location) {
  RelationOperation operation = relation.operation;
  return std::ranges::any_of(CollectExpressions(operation),
                             [&](const ExpressionPtr* value) { return HasLookupAt(**value, location); }) ||
         std::ranges::any_of(relation.inputs, [&](const RelationPtr& input) { return HasLookupAt(*input, location); });
}

}  // namespace

Refusals FindLookupsAboveOver(const Relation& query, const Relation& pruned_query) {
  Refusals candidates;
  CollectStoredLookups(query, candidates);
  for (const Refusal& refusal : candidates) {
    if (HasLookupAt(pruned_query, refusal.location)) return {refusal};
  }
  return {};
}

}  // namespace lockstep
