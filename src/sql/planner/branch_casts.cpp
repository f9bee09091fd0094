#include "sql/planner/branch_casts.h"

#include <algorithm>

namespace lockstep {
namespace {

// Whether `value` is a column or a written call that Flink's planner reduces to that column. TRY_CAST remains a call.
bool IsPlainColumn(const Expression& value) {
  return IsColumn(value) && (value.call_location.line == 0 || value.constraints.operand_length);
}

// Whether `value` over `relation` copies a value that is declared to fit into `target`, but may be longer.
bool HasUncheckedLength(const Expression& value, const Relation& relation, const DeclaredLength& target) {
  const auto* project = std::get_if<ProjectRelation>(&relation.operation);
  if (project == nullptr || !IsPlainColumn(value)) return false;
  const Expression& source = *project->expressions[value.column_index];
  if (source.constraints.GetCastSourceLength().FitsInto(target)) return !source.constraints.is_length_enforced;
  return HasUncheckedLength(source, *relation.inputs[0], target);
}

ExpressionPtr OmitCasts(const ExpressionPtr& expression, const Relation& branch) {
  Expressions arguments = expression->arguments;
  for (ExpressionPtr& argument : arguments) argument = OmitCasts(argument, branch);
  const bool is_try_cast = expression->call_location.line != 0 && !expression->is_explicit_conversion;
  if (expression->function_name == "LEFT" && !is_try_cast) {
    const DeclaredLength& target = arguments[1]->constraints.length;
    const bool is_padded = target.is_fixed && arguments[0]->function_name == "||";
    const ExpressionPtr& text = is_padded ? arguments[0]->arguments[0] : arguments[0];
    if (target != DeclaredLength{} && HasUncheckedLength(*text, branch, target)) return text;
  }
  if (arguments == expression->arguments) return expression;
  auto call = std::make_shared<Expression>(*expression);
  call->arguments = std::move(arguments);
  return call;
}

bool HasLengthCast(const ExpressionPtr& value) {
  return value->function_name == "LEFT" || std::ranges::any_of(value->arguments, HasLengthCast);
}

}  // namespace

bool LosesCastInBranch(const ExpressionPtr& value, const Relation& relation) {
  const RelationOperation& operation = relation.operation;
  if (!HasLengthCast(value)) return false;
  if (std::holds_alternative<FilterRelation>(operation)) return LosesCastInBranch(value, *relation.inputs[0]);
  if (const auto* project = std::get_if<ProjectRelation>(&operation)) {
    // A computed column hides its declared length.
    const auto replace_column = [&](const Expression& column) {
      const ExpressionPtr& source = project->expressions[column.column_index];
      return IsColumn(*source) && IsPlainColumn(column) ? source : MakeLiteral({}, column.type);
    };
    return LosesCastInBranch(ReplaceColumns(value, replace_column), *relation.inputs[0]);
  }
  return std::holds_alternative<UnionRelation>(operation) &&
         std::ranges::any_of(relation.inputs, [&](const RelationPtr& branch) {
           return OmitCasts(value, *branch) != value || LosesCastInBranch(value, *branch);
         });
}

Expressions OmitBranchCasts(Expressions values, const Relation& branch) {
  for (ExpressionPtr& value : values) value = OmitCasts(value, branch);
  return values;
}

}  // namespace lockstep
