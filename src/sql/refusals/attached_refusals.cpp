#include "sql/refusals/refusal_rules.h"
#include "sql/relation/constant_columns.h"

namespace lockstep {
namespace {

// Whether only the sink's cast, which the planner models, can reach the number cast `output` of the outermost `select`.
bool IsSelectedNumberText(const Expression& output, const Relation& select) {
  return output.refusal && output.constraints.is_number_text &&
         output.refusal->location.line == output.call_location.line &&
         output.refusal->location.column == output.call_location.column &&
         std::holds_alternative<ProjectRelation>(select.operation) &&
         !IsConstantExpression(output, FindPossiblyConstantColumns(*select.inputs[0]));
}

bool EndsWithOverClause(const Relation& relation) {
  const RelationOperation& operation = relation.operation;
  if (std::holds_alternative<ProjectRelation>(operation) || std::holds_alternative<FilterRelation>(operation))
    return EndsWithOverClause(*relation.inputs[0]);
  return std::holds_alternative<RankRelation>(operation) || std::holds_alternative<OverRelation>(operation);
}

std::shared_ptr<const Refusal> FindFirstRefusal(const Relation& relation, const Relation* outermost_select) {
  for (const RelationPtr& input : relation.inputs) {
    if (auto refusal = FindFirstRefusal(*input, outermost_select)) return refusal;
  }
  RelationOperation operation = relation.operation;
  for (const ExpressionPtr* expression : CollectExpressions(operation)) {
    const bool is_accepted = &relation == outermost_select && IsSelectedNumberText(**expression, relation);
    if (auto refusal = FindRefusal(is_accepted ? (*expression)->arguments : Expressions{*expression})) return refusal;
  }
  return nullptr;
}

}  // namespace

const Relation* FindOutermostSelect(const Relation& query) {
  return EndsWithOverClause(query) ? nullptr : query.inputs[0].get();
}

Refusals CollectAttachedRefusals(const Relation& query) {
  const auto refusal = FindFirstRefusal(query, FindOutermostSelect(query));
  return refusal ? Refusals{*refusal} : Refusals{};
}

}  // namespace lockstep
