#include "expression/expression.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <set>

#include "common/error.h"
#include "expression/function_call.h"
#include "expression/json_embedding.h"
#include "expression/kernel.h"
#include "types/decimal.h"
#include "types/number_text.h"
#include "types/timestamp_text.h"

namespace lockstep {
namespace {

void AppendValue(const Value& value, const DataType& type, std::string& output) {
  std::visit(
      [&]<typename T>(const T& content) {
        if constexpr (std::is_same_v<T, std::monostate>) {
          output += "NULL";
        } else if constexpr (std::is_same_v<T, double>) {
          AppendDouble(content, output);
        } else if constexpr (std::is_same_v<T, Int128>) {
          AppendPlainDecimal(content, type.scale, output);
        } else if constexpr (std::is_same_v<T, Timestamp>) {
          AppendTimestamp(content, 'T', 0, output);
        } else if constexpr (std::is_same_v<T, std::string>) {
          output += type.kind == TypeKind::kBytes ? "x'" + absl::BytesToHexString(content) + "'"
                                                  : "'" + absl::StrReplaceAll(content, {{"'", "''"}}) + "'";
        } else if constexpr (std::is_same_v<T, Row>) {
          output += '[';
          for (size_t index = 0; index < content.size(); ++index) {
            if (index > 0) output += ", ";
            AppendValue(content[index], type.fields[index % type.fields.size()].type, output);
          }
          output += ']';
        } else {
          output += fmt::to_string(content);
        }
      },
      value.data);
}

// Whether the text of an expression alone leaves its type open.
bool NeedsTypeSuffix(const Expression& expression) {
  if (expression.kind == Expression::Kind::kCall) return expression.function_name.ends_with("CAST");
  const TypeKind kind = expression.type.kind;
  const bool is_evident = kind == TypeKind::kBoolean || kind == TypeKind::kInt || kind == TypeKind::kString;
  return expression.kind == Expression::Kind::kLiteral && (expression.literal.IsNull() || !is_evident);
}

void AppendExpression(const Expression& expression, std::string& output) {
  if (expression.kind == Expression::Kind::kColumn) {
    output += fmt::format("${}", expression.column_index);
  } else if (expression.kind == Expression::Kind::kLiteral) {
    AppendValue(expression.literal, expression.type, output);
  } else {
    output += expression.function_name + '(';
    for (size_t index = 0; index < expression.arguments.size(); ++index) {
      if (index > 0) output += ", ";
      AppendExpression(*expression.arguments[index], output);
    }
    output += ')';
    if (!expression.time_zone.IsUtc()) output += '@' + expression.time_zone.name();
  }
  if (NeedsTypeSuffix(expression)) output += ':' + expression.type.ToString();
}

void InsertColumns(const Expression& expression, std::set<int>& column_indexes) {
  if (expression.kind == Expression::Kind::kColumn) column_indexes.insert(expression.column_index);
  for (const ExpressionPtr& argument : expression.arguments) InsertColumns(*argument, column_indexes);
}

ExpressionPtr KeepPendingCast(const Expression& column, const ExpressionPtr& replacement) {
  if (!column.pending_cast_length) return replacement;
  auto copy = std::make_shared<Expression>(*replacement);
  copy->pending_cast_length = column.pending_cast_length;
  return copy;
}

}  // namespace

ExpressionPtr MakeColumnReference(int column_index, DataType type, bool is_serialized, bool is_not_null) {
  return std::make_shared<Expression>(Expression{.kind = Expression::Kind::kColumn,
                                                 .type = std::move(type),
                                                 .column_index = column_index,
                                                 .is_serialized = is_serialized,
                                                 .is_not_null = is_not_null});
}

ExpressionPtr MakeLiteral(Value value, DataType type) {
  const bool is_not_null = !value.IsNull();
  return std::make_shared<Expression>(
      Expression{.type = std::move(type), .literal = std::move(value), .is_not_null = is_not_null});
}

ExpressionPtr AttachConstraints(const ExpressionPtr& expression, TypeConstraints constraints) {
  auto copy = std::make_shared<Expression>(*expression);
  copy->constraints = std::move(constraints);
  return copy;
}

ExpressionPtr KeepOmittedFallback(const Expression& original, const ExpressionPtr& replacement) {
  if (!original.omitted_fallback || replacement->omitted_fallback) return replacement;
  auto copy = std::make_shared<Expression>(*replacement);
  copy->omitted_fallback = original.omitted_fallback;
  return copy;
}

bool CanFail(const Expression& expression) {
  return (expression.kernel && expression.kernel->can_fail()) ||
         std::ranges::any_of(expression.arguments, [](const ExpressionPtr& argument) { return CanFail(*argument); });
}

std::string ToString(const Expression& expression) {
  std::string text;
  AppendExpression(expression, text);
  return text;
}

std::vector<int> CollectColumns(const Expression& expression) {
  std::set<int> column_indexes;
  InsertColumns(expression, column_indexes);
  return {column_indexes.begin(), column_indexes.end()};
}

ExpressionPtr ReplaceColumns(const ExpressionPtr& expression,
                             const std::function<ExpressionPtr(const Expression& column)>& get_replacement) {
  if (expression->kind == Expression::Kind::kColumn)
    return KeepOmittedFallback(*expression, KeepPendingCast(*expression, get_replacement(*expression)));
  if (expression->kind == Expression::Kind::kLiteral) return expression;
  auto copy = std::make_shared<Expression>(*expression);
  copy->node_count = 1;
  for (ExpressionPtr& argument : copy->arguments) {
    const bool was_not_null_column = argument->kind == Expression::Kind::kColumn && argument->is_not_null;
    const bool may_become_json = EmbedsRawJson(copy->function_name) && !FindJsonConstructor(argument);
    argument = ReplaceColumns(argument, get_replacement);
    if (may_become_json && FindJsonConstructor(argument)) {
      throw PlanError(
          "{} of a column that {} computes is not supported: Flink's optimizer decides whether it becomes a string; "
          "nest the calls directly",
          copy->function_name, argument->function_name);
    }
    if (was_not_null_column) argument = GuardAgainstOverflow(argument, copy->type);
    copy->node_count += argument->node_count;
  }
  if (copy->function_name == "CAST" && copy->type.IsNumeric() && FindPrintedNumber(*copy->arguments[0]) != nullptr)
    copy->kernel =
        BindCast({.name = "CAST", .arguments = copy->arguments, .stored_type = copy->type}, copy->type)->kernel;
  return copy;
}

}  // namespace lockstep
