#include "sql/relation/expression_rewrite.h"

#include <algorithm>
#include <span>

#include "expression/row_evaluator.h"
#include "sql/plan_limits.h"
#include "sql/relation/number_text_casts.h"

namespace lockstep {
namespace {

void CountNodes(const Expression& expression, int depth, SqlLocation location, int64_t& count) {
  CheckExpressionLimits(++count, depth, location);
  for (const ExpressionPtr& argument : expression.arguments) CountNodes(*argument, depth + 1, location, count);
}

}  // namespace

bool ReadsOnlyColumns(const Expression& expression, int begin, int end) {
  if (IsColumn(expression)) return expression.column_index >= begin && expression.column_index < end;
  return std::ranges::all_of(expression.arguments,
                             [&](const ExpressionPtr& argument) { return ReadsOnlyColumns(*argument, begin, end); });
}

int64_t MeasureExpression(const Expression& expression, SqlLocation location) {
  int64_t count = 0;
  CountNodes(expression, 1, location, count);
  return count;
}

int64_t MeasureType(const DataType& type, SqlLocation location) {
  int64_t size = 1;
  for (const Field& field : type.fields) size += MeasureType(field.type, location);
  if (size > kMaxTypeSize) throw PlanError(location, "the type exceeds the limit of {} fields", kMaxTypeSize);
  return size;
}

ExpressionPtr SubstituteColumns(const ExpressionPtr& expression, const Expressions& replacements,
                                SqlLocation location) {
  ExpressionPtr result =
      ReplaceColumns(expression, [&](const Expression& column) { return replacements.at(column.column_index); });
  MeasureExpression(*result, location);
  return MergePendingCasts(result);
}

ExpressionPtr RenumberColumns(const ExpressionPtr& expression, const std::function<int(int)>& get_new_index) {
  return ReplaceColumns(expression, [&](const Expression& column) {
    return AttachConstraints(MakeColumnReference(get_new_index(column.column_index), column.type,
                                                 /*is_serialized=*/false, column.is_not_null),
                             column.constraints);
  });
}

ExpressionPtr ShiftColumns(const ExpressionPtr& expression, int distance) {
  return RenumberColumns(expression, [distance](int index) { return index + distance; });
}

Expressions SplitOperands(const ExpressionPtr& expression, const std::string& function_name) {
  if (expression->function_name != function_name) return {expression};
  Expressions operands;
  for (const ExpressionPtr& argument : expression->arguments) {
    std::ranges::move(SplitOperands(argument, function_name), std::back_inserter(operands));
  }
  return operands;
}

ExpressionPtr CombineOperands(const Expressions& operands, const std::string& function_name) {
  if (operands.empty()) return nullptr;
  return operands.size() == 1 ? operands[0] : MakeCall(function_name, operands);
}

Value EvaluateConstant(const ExpressionPtr& expression, SqlLocation location) {
  if (!ReadsOnlyColumns(*expression, 0, 0)) throw PlanError(location, "expected a constant");
  try {
    return CompileRowEvaluator(expression)({});
  } catch (const JobError& error) {
    throw PlanError(location, "{}", error.what());
  }
}

ExpressionPtr MaterializeEventTime(
    const ExpressionPtr& column) {  // COALESCE of a NOT NULL column would be simplified to that column.
  const ExpressionPtr nullable = MakeColumnReference(column->column_index, column->type);
  return MakeCall("COALESCE", {nullable, nullable});
}

ExpressionPtr FindMaterializedColumn(const Expression& expression) {
  const Expressions& arguments = expression.arguments;
  const bool is_identity = expression.function_name == "COALESCE" && arguments.size() == 2 && IsColumn(*arguments[0]) &&
                           arguments[0]->column_index == arguments[1]->column_index;
  return is_identity ? arguments[0] : nullptr;
}

ExpressionPtr MakeAgreementCheck(const Expressions& candidates, CheckKind kind) {
  ExpressionPtr result = candidates.at(0);
  const ExpressionPtr name = MakeLiteral({std::string(GetCheckDefinition(kind).name)}, {TypeKind::kString});
  for (const ExpressionPtr& candidate : std::span(candidates).subspan(1)) {
    result = MakeCall("$REQUIRE_SAME", {result, candidate, name});
  }
  return result;
}

TypeConstraints FindElementConstraints(const Expression& container, const Expression& selector) {
  const Schema& fields = container.type.fields;
  if (container.type.kind != TypeKind::kRow) return container.constraints.GetField(fields.size() - 1);
  return container.constraints.GetField(std::ranges::find(fields, selector.literal.Get<std::string>(), &Field::name) -
                                        fields.begin());
}

Expressions ListNodeExpressions(const LogicalNode& node) {
  Expressions expressions;
  std::visit(
      [&]<typename Operation>(const Operation& operation) {
        if constexpr (std::is_same_v<Operation, CalcNode>) {
          expressions = operation.projections;
          expressions.push_back(operation.filter);
        } else if constexpr (requires { operation.condition.residual; }) {
          expressions.push_back(operation.condition.residual);
        }
      },
      node.operation);
  std::erase(expressions, nullptr);
  return expressions;
}

int ExpressionSet::FindOrAdd(const ExpressionPtr& expression) {
  const auto [entry, is_new] = indexes_.emplace(ToString(*expression), size());
  if (is_new) expressions_.push_back(expression);
  return entry->second;
}

int ExpressionSet::Find(const Expression& expression) const {
  const auto entry = indexes_.find(ToString(expression));
  return entry == indexes_.end() ? -1 : entry->second;
}

std::shared_ptr<const Refusal> FindRefusal(const Expressions& expressions) {
  for (const ExpressionPtr& expression : expressions) {
    if (auto refusal = expression->refusal ? expression->refusal : FindRefusal(expression->arguments)) return refusal;
  }
  return nullptr;
}

ExpressionPtr AttachRefusal(const ExpressionPtr& expression, std::shared_ptr<const Refusal> refusal) {
  auto copy = std::make_shared<Expression>(*expression);
  if (copy->function_name == "AND" || copy->function_name == "OR" || copy->function_name == "NOT") {
    copy->arguments[0] = AttachRefusal(copy->arguments[0], std::move(refusal));
  } else {
    copy->refusal = std::move(refusal);
  }
  return copy;
}

}  // namespace lockstep
