#include "sql/relation/number_text_casts.h"

#include <algorithm>

#include "expression/constant_conditions.h"
#include "expression/function_call.h"
#include "sql/relation/condition_normalization.h"
#include "sql/relation/constant_columns.h"
#include "sql/relation/expression_rewrite.h"

namespace lockstep {
namespace {

constexpr int kMaxPaddedLength = 65535;
constexpr int kMaxFloatTextLength = 15;
constexpr int kMaxDoubleTextLength = 24;

// Flink simplifies a CASE or COALESCE with one possible result to that result.
ExpressionPtr SkipConstantSelections(const ExpressionPtr& value) {
  if (value->function_name == "COALESCE" && value->overlooks_null) return SkipConstantSelections(value->arguments[0]);
  if (!IsCase(*value)) return value;
  const Expressions results = FindReachableBranches(*value).results;
  return results.size() == 1 ? SkipConstantSelections(results[0]) : value;
}

// Returns `cast` itself if its number is not reachable, or if the merge would change only the plan and no value.
ExpressionPtr MergePendingCast(const ExpressionPtr& cast, const DeclaredLength& target) {
  const bool is_text = cast->type.kind == TypeKind::kString;
  ExpressionPtr text = SkipConstantSelections(is_text ? cast : cast->arguments.at(0));
  int truncated_length = DeclaredLength::kUnbounded;
  bool is_reachable = false;
  while (text->function_name == "LEFT") {
    is_reachable = text->constraints.is_number_text;
    const DeclaredLength length = text->arguments[1]->constraints.length;
    if (length == DeclaredLength{} || (length.is_fixed && !target.is_fixed)) return cast;
    truncated_length = std::min(truncated_length, length.max_length);
    text = text->arguments[0];
    if (length.is_fixed && text->function_name == "||") text = text->arguments[0];
    text = SkipConstantSelections(text);
  }
  if (text->function_name != "CAST" || !text->arguments[0]->type.IsFloatingPoint()) return cast;
  if (!is_reachable && !text->constraints.is_number_text) return cast;
  const ExpressionPtr& number = text->arguments[0];
  const int max_length = GetMaxTextLength(number->type);
  if (truncated_length >= std::min(target.max_length, max_length) && !DiffersFromParsedText(number->type, cast->type))
    return cast;
  if (number->type == cast->type) return number;
  if (target != DeclaredLength{}) text = MakeLengthCast(text, target);
  auto merged = std::make_shared<Expression>(is_text ? *text : *MakeCast(number, cast->type));
  merged->constraints = cast->constraints;
  merged->is_explicit_conversion = merged->is_conversion_call = true;
  return KeepOmittedFallback(*cast, merged);
}

bool HasPendingCast(const ExpressionPtr& expression) {
  return expression->pending_cast_length || std::ranges::any_of(expression->arguments, HasPendingCast);
}

ExpressionPtr ClearPendingCasts(const ExpressionPtr& expression, const std::set<int>& constant_columns) {
  if (!HasPendingCast(expression)) return expression;
  auto copy = std::make_shared<Expression>(*expression);
  if (copy->pending_cast_length && IsConstantExpression(*copy, constant_columns)) copy->pending_cast_length.reset();
  for (ExpressionPtr& argument : copy->arguments) argument = ClearPendingCasts(argument, constant_columns);
  return copy;
}

ExpressionPtr ClearNumberTextMarks(const ExpressionPtr& expression) {
  if (expression->type.kind != TypeKind::kString) return expression;
  auto copy = std::make_shared<Expression>(*expression);
  if (copy->constraints.is_number_text && !IsLiteral(*copy)) copy->refusal = nullptr;
  copy->constraints.is_number_text = false;
  copy->constraints.possible_number_text = NumberText::kNone;
  for (ExpressionPtr& argument : copy->arguments) argument = ClearNumberTextMarks(argument);
  return copy;
}

}  // namespace

ExpressionPtr MakeLengthCast(ExpressionPtr text, const DeclaredLength& target) {
  // Its constraints tell this cast from a call of LEFT.
  const ExpressionPtr length =
      AttachConstraints(MakeLiteral({int64_t{target.max_length}}, {TypeKind::kInt}), {.length = target});
  if (target.is_fixed) {
    if (target.max_length > kMaxPaddedLength)
      throw PlanError("a cast to CHAR(n) is limited to n = {}", kMaxPaddedLength);
    text = MakeCall("||", {text, MakeCall("REPEAT", {MakeStringLiteral(" "), length})});
  }
  return MakeCall("LEFT", {text, length});
}

ExpressionPtr MarkPendingCast(const ExpressionPtr& result, const TypeConstraints& source,
                              const DeclaredLength& target) {
  const bool changes_type = result->type.kind == TypeKind::kString
                                ? source.length.max_length < std::min(target.max_length, kMaxDoubleTextLength)
                                : result->type.IsNumeric() && result->function_name == "CAST";
  if (!source.MergesWithCast(target) || !changes_type) return result;
  auto pending = std::make_shared<Expression>(*result);
  pending->pending_cast_length = target;
  return pending;
}

ExpressionPtr WrapPendingColumn(const ExpressionPtr& value) {
  if (!IsColumn(*value) || !value->pending_cast_length) return value;
  return AttachConstraints(MakeLengthCast(value, {}), value->constraints);
}

ExpressionPtr MergePendingCasts(const ExpressionPtr& expression) {
  if (expression->arguments.empty()) return expression;
  Expressions arguments = expression->arguments;
  std::ranges::transform(arguments, arguments.begin(), MergePendingCasts);
  ExpressionPtr result = expression;
  if (arguments != expression->arguments) {
    auto call = std::make_shared<Expression>(*expression);
    call->arguments = std::move(arguments);
    result = std::move(call);
  }
  const std::optional<DeclaredLength>& target = expression->pending_cast_length;
  const ExpressionPtr merged = target ? MergePendingCast(result, *target) : result;
  return merged == result ? result : AttachRefusal(merged, FindRefusal({result}));
}

ExpressionPtr ProtectNumberCasts(const ExpressionPtr& expression) {
  return ClearNumberTextMarks(MergePendingCasts(expression));
}

void UnmarkConstantCasts(Relation& relation) {
  const auto is_number_text = [](const RelationColumn& column) { return column.constraints.is_number_text; };
  if (std::ranges::any_of(relation.columns, is_number_text)) {
    for (const int column : FindPossiblyConstantColumns(relation))
      relation.columns[column].constraints.is_number_text = false;
  }
  std::vector<ExpressionPtr*> expressions = CollectExpressions(relation.operation);
  std::erase_if(expressions, [](const ExpressionPtr* expression) { return !HasPendingCast(*expression); });
  if (expressions.empty()) return;
  const bool has_condition = std::holds_alternative<FilterRelation>(relation.operation) ||
                             std::holds_alternative<JoinRelation>(relation.operation);
  const std::set<int> constant_columns = FindPossiblyConstantColumns(has_condition ? relation : *relation.inputs[0]);
  for (ExpressionPtr* expression : expressions) *expression = ClearPendingCasts(*expression, constant_columns);
}

bool DiffersFromParsedText(const DataType& number, const DataType& type) {
  return type.IsNumeric() && type != number && (number.kind == TypeKind::kFloat || type.kind != TypeKind::kDecimal);
}

int GetMaxTextLength(const DataType& number) {
  return number.kind == TypeKind::kFloat ? kMaxFloatTextLength : kMaxDoubleTextLength;
}

}  // namespace lockstep
