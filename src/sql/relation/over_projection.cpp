#include "sql/relation/over_projection.h"

#include <algorithm>

#include "expression/constant_conditions.h"
#include "expression/function_call.h"
#include "sql/relation/condition_normalization.h"
#include "sql/relation/number_text_casts.h"
#include "sql/relation/undeclared_nulls.h"

namespace lockstep {
namespace {

// Replaces each largest subexpression that reads only the first `input_count` columns by its column in `inputs`. A
// term gets the index `first_term` plus its rank.
ExpressionPtr ExtractInputs(const ExpressionPtr& expression, int input_count, int first_term, ExpressionSet& inputs) {
  if (ReadsOnlyColumns(*expression, 0, 0)) return expression;
  if (IsColumn(*expression)) {
    if (expression->pending_cast_length && expression->column_index < input_count)
      return MakeColumnReference(inputs.FindOrAdd(WrapPendingColumn(expression)), expression->type);
    return expression->column_index < input_count ? expression : ShiftColumns(expression, first_term - input_count);
  }
  // As a column, the result of a JSON constructor would become a string in an enclosing one.
  if (ReadsOnlyColumns(*expression, 0, input_count) && !ProducesRawJson(*expression)) {
    RefuseStoredLookup(expression);  // Flink does not always merge a later call into it.
    return MakeColumnReference(inputs.FindOrAdd(expression), expression->type);
  }
  Expression call = *expression;
  for (ExpressionPtr& argument : call.arguments) argument = ExtractInputs(argument, input_count, first_term, inputs);
  return std::make_shared<Expression>(std::move(call));
}

// Whether `expression` reads a term once Flink has removed the branches of a CASE that no row takes.
bool ReachesOverCall(const ExpressionPtr& expression, int first_term) {
  const auto reaches_call = [&](const ExpressionPtr& part) { return ReachesOverCall(part, first_term); };
  if (IsColumn(*expression)) return expression->column_index >= first_term;
  if (expression->type.kind == TypeKind::kBoolean && !expression->kernel && FindConstantTruth(*expression).has_value())
    return false;
  if (!IsCase(*expression)) return std::ranges::any_of(expression->arguments, reaches_call);
  const CaseBranches branches = FindReachableBranches(*expression);
  return std::ranges::any_of(branches.conditions, reaches_call) || std::ranges::any_of(branches.results, reaches_call);
}

}  // namespace

void RefuseUnreachableOverCalls(const Expressions& values, int first_term, SqlLocation location) {
  const auto has_call = [&](const ExpressionPtr& value) { return !ReadsOnlyColumns(*value, 0, first_term); };
  const auto reaches_call = [&](const ExpressionPtr& value) { return ReachesOverCall(value, first_term); };
  if (std::ranges::none_of(values, has_call) || std::ranges::any_of(values, reaches_call)) return;
  throw PlanError(location,
                  "because of a constant condition, no output uses this aggregate with OVER, so Flink's optimizer "
                  "may remove the operator and keep its late rows; remove it, or keep its state by making the "
                  "condition read that aggregate");
}

RelationPtr MakeOverProjection(ProjectRelation project, OverRelation over, const RelationPtr& input,
                               SqlLocation location, const ProjectionBuilder& project_input) {
  const int input_count = input->column_count();
  if (std::ranges::all_of(project.expressions,
                          [&](const ExpressionPtr& output) { return ReadsOnlyColumns(*output, 0, input_count); })) {
    return project_input(project, input, location);
  }
  ProjectRelation lower = MakeIdentityProjection(*input);
  ExpressionSet inputs;
  for (const ExpressionPtr& column : lower.expressions) inputs.FindOrAdd(column);
  RelationOperation operation = std::move(over);
  for (ExpressionPtr* expression : CollectExpressions(operation)) {
    *expression = MakeColumnReference(inputs.FindOrAdd(*expression), (*expression)->type);
  }
  // The first pass only completes `inputs`, whose size is the index of the first term.
  for (const ExpressionPtr& output : project.expressions) ExtractInputs(output, input_count, input_count, inputs);
  for (ExpressionPtr& output : project.expressions) output = ExtractInputs(output, input_count, inputs.size(), inputs);

  lower.expressions = inputs.expressions();
  lower.feeds_over = true;
  for (int column = input_count; column < inputs.size(); ++column) lower.names.push_back(fmt::format("$f{}", column));
  const RelationPtr result = MakeRelation(std::move(operation), {project_input(lower, input, location)}, location);
  return MakeRelation(std::move(project), {result}, location);
}

}  // namespace lockstep
