#include "sql/planner/projection_pushdown.h"

#include <algorithm>
#include <utility>

#include "sql/planner/branch_casts.h"
#include "sql/planner/cross_comparison.h"
#include "sql/relation/over_projection.h"
#include "sql/relation/predicate_simplification.h"

namespace lockstep {
namespace {

// Flink merges `project` with the select list that has the calls with OVER, if only projections lie between them.
// Returns nullptr otherwise.
RelationPtr MergeIntoOver(ProjectRelation project, const Relation& input, SqlLocation location) {
  std::vector<const ProjectRelation*> projections;
  const Relation* source = &input;
  for (; FindMergeableProjection(*source) != nullptr; source = source->inputs[0].get())
    projections.push_back(FindMergeableProjection(*source));
  const auto* over = std::get_if<OverRelation>(&source->operation);
  if (over == nullptr || project.feeds_over) return nullptr;
  for (const ProjectRelation* inner : projections) {
    for (ExpressionPtr& output : project.expressions) output = SubstituteColumns(output, inner->expressions, location);
  }
  for (ExpressionPtr& output : project.expressions) output = SimplifyPredicates(output);
  RefuseUnreachableOverCalls(project.expressions, source->inputs[0]->column_count(), source->location);
  return MakeOverProjection(std::move(project), *over, source->inputs[0], source->location, ProjectBelowUnions);
}

// Whether `expression` simplifies further once it is merged with the projections of `input` or of one of its branches.
bool SimplifiesInBranch(const ExpressionPtr& expression, const Relation& input) {
  if (std::holds_alternative<UnionRelation>(input.operation)) {
    return std::ranges::any_of(input.inputs,
                               [&](const RelationPtr& branch) { return SimplifiesInBranch(expression, *branch); });
  }
  if (const ProjectRelation* project = FindMergeableProjection(input)) {
    return SimplifiesInBranch(SubstituteColumns(expression, project->expressions, input.location), *input.inputs[0]);
  }
  return ToString(*SimplifyPredicates(expression)) != ToString(*expression);
}

}  // namespace

const ProjectRelation* FindMergeableProjection(const Relation& relation) {
  const auto* project = std::get_if<ProjectRelation>(&relation.operation);
  return project != nullptr && project->event_time_column < 0 ? project : nullptr;
}

RelationPtr MakeSimplifiedRelation(RelationOperation operation, const RelationPtr& input, SqlLocation location) {
  RelationOperation merged = operation;
  RelationPtr merged_input = input;
  const auto has_predicate = [](const ExpressionPtr* expression) { return ContainsPredicate(**expression); };
  std::vector<ExpressionPtr*> expressions = CollectExpressions(merged);
  if (std::ranges::none_of(expressions, has_predicate)) return MakeRelation(std::move(operation), {input}, location);
  while (const ProjectRelation* project = FindMergeableProjection(*merged_input)) {
    for (ExpressionPtr* expression : expressions)
      *expression = SubstituteColumns(*expression, project->expressions, location);
    merged_input = merged_input->inputs[0];
  }
  bool has_changed = false;
  for (ExpressionPtr* expression : expressions) {
    const ExpressionPtr original = std::exchange(*expression, SimplifyPredicates(*expression));
    has_changed |= ToString(*original) != ToString(**expression);
  }
  return has_changed ? MakeRelation(std::move(merged), {merged_input}, location)
                     : MakeRelation(std::move(operation), {input}, location);
}

RelationPtr ProjectBelowUnions(const ProjectRelation& project, const RelationPtr& input, SqlLocation location) {
  if (RelationPtr merged = MergeIntoOver(project, *input, location)) return merged;
  if (!std::holds_alternative<UnionRelation>(input->operation)) return MakeSimplifiedRelation(project, input, location);
  std::vector<RelationPtr> branches = input->inputs;
  for (RelationPtr& branch : branches) {
    ProjectRelation branch_project = project;
    branch_project.expressions = OmitBranchCasts(project.expressions, *branch);
    branch = ProjectBelowUnions(branch_project, branch, location);
  }
  return MakeRelation(input->operation, std::move(branches), input->location);
}

RelationPtr ComputeArgumentsBelowUnion(RelationOperation& aggregate, const RelationPtr& input, SqlLocation location) {
  if (!std::holds_alternative<UnionRelation>(input->operation)) return input;
  ProjectRelation project;
  for (int column = 0; column < input->column_count(); ++column) {
    project.expressions.push_back(input->MakeReference(column));
    project.names.push_back(input->columns[column].name);
  }
  ExpressionSet arguments;
  const auto is_floating_point = [&](int column) { return input->columns[column].type.IsFloatingPoint(); };
  for (ExpressionPtr* argument : CollectExpressions(aggregate)) {
    const bool changes_for_nan = ContainsPredicate(**argument) &&
                                 std::ranges::any_of(CollectColumns(**argument), is_floating_point) &&
                                 SimplifiesInBranch(SimplifyPredicates(*argument), *input);
    if (!changes_for_nan && !LosesCastInBranch(*argument, *input)) continue;
    Expression reference =
        *MakeColumnReference(input->column_count() + arguments.FindOrAdd(*argument), (*argument)->type);
    reference.is_not_null = (*argument)->is_not_null;
    *argument = std::make_shared<Expression>(std::move(reference));
  }
  if (arguments.size() == 0) return input;
  for (const ExpressionPtr& argument : arguments.expressions()) {
    project.names.push_back(fmt::format("$f{}", project.expressions.size()));
    project.expressions.push_back(argument);
  }
  return ProjectBelowUnions(project, input, location);
}

RelationPtr ComputeKeysBelowUnion(const RelationPtr& relation, size_t side) {
  JoinRelation join = std::get<JoinRelation>(relation->operation);
  std::vector<RelationPtr> inputs = relation->inputs;
  const int left_column_count = inputs[0]->column_count();
  const int offset = side == 0 ? 0 : left_column_count;
  const int end = offset + inputs[side]->column_count();
  for (size_t index = 0; index < join.conjuncts.size(); ++index) {
    const std::optional<CrossComparison> key = MatchCrossComparison(*join.conjuncts[index], left_column_count);
    if (!key || !key->IsEquality() || !LosesCastInBranch(side == 0 ? key->left : key->right, *inputs[side])) continue;
    ProjectRelation project = MakeIdentityProjection(*inputs[side]);
    project.expressions.push_back(side == 0 ? key->left : key->right);
    project.names.emplace_back("$key");
    inputs[side] = ProjectBelowUnions(project, inputs[side], relation->location);
    const auto skip_key = [&](int column) { return column < end ? column : column + 1; };
    for (ExpressionPtr& conjunct : join.conjuncts) conjunct = RenumberColumns(conjunct, skip_key);
    const ExpressionPtr other = side == 0 ? ShiftColumns(key->right, end + 1) : key->left;
    join.conjuncts[index] = MakeCall(key->name, {MakeColumnReference(end, project.expressions.back()->type), other});
    std::vector<int> columns(relation->column_count());
    for (int column = 0; column < relation->column_count(); ++column) columns[column] = skip_key(column);
    return SelectColumns(ComputeKeysBelowUnion(MakeRelation(std::move(join), std::move(inputs), relation->location)),
                         columns);
  }
  return side == 0 ? ComputeKeysBelowUnion(relation, 1) : relation;
}

}  // namespace lockstep
