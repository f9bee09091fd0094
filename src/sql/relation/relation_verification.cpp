#include "sql/relation/relation_verification.h"

#include "plan/plan_verification.h"

namespace lockstep {

void VerifyRelation(const Relation& relation, std::string_view producer) {
  RelationOperation operation = relation.operation;
  const auto verify_types = [&](const auto& values, const auto& get_type) {
    LOCKSTEP_CHECK(std::ranges::equal(values, relation.columns, {}, get_type, &RelationColumn::type),
                   "after {}, the relation of line {} does not have the types that it computes", producer,
                   relation.location.line);
  };
  Schema input_schema;
  for (const RelationPtr& input : relation.inputs) {
    VerifyRelation(*input, producer);
    for (const RelationColumn& column : input->columns) input_schema.push_back({column.name, column.type});
    if (std::holds_alternative<UnionRelation>(operation) || std::holds_alternative<FilterRelation>(operation))
      verify_types(input->columns, &RelationColumn::type);
  }
  for (const ExpressionPtr* expression : CollectExpressions(operation))
    VerifyExpression(**expression, input_schema, producer);
  if (const auto* project = std::get_if<ProjectRelation>(&operation))
    verify_types(project->expressions, &Expression::type);
}

}  // namespace lockstep
