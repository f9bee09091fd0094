#include "sql/relation/predicate_simplification.h"

#include <algorithm>
#include <set>

namespace lockstep {
namespace {

bool AreEqual(const Expression& left, const Expression& right) {
  return left.node_count == right.node_count && left.type == right.type && ToString(left) == ToString(right);
}

ExpressionPtr SimplifySelfComparison(const Expression& comparison, const ColumnPredicate& ignores_null) {
  const ExpressionPtr& value = comparison.arguments[0];
  ExpressionPtr result = MakeLiteral({comparison.function_name.ends_with('=')}, comparison.type);
  if (IsColumn(*value) && ignores_null && ignores_null(value->column_index)) return result;
  const ExpressionPtr null = MakeLiteral({}, comparison.type);
  return result->literal.Get<bool>() ? MakeCall("OR", {null, MakeCall("IS NOT NULL", {value})})
                                     : MakeCall("AND", {null, MakeCall("IS NULL", {value})});
}

// Flink moves a comparison into the results of its only CASE operand, and then simplifies those that equal the other
// operand. That changes the result only for NaN. Returns nullptr if it does not apply.
ExpressionPtr SimplifyComparisonWithCase(const Expression& comparison) {
  const auto is_case = [](const ExpressionPtr& operand) { return operand->function_name == "CASE"; };
  if (std::ranges::count_if(comparison.arguments, is_case) != 1) return nullptr;
  const size_t case_index = is_case(comparison.arguments[0]) ? 0 : 1;
  const Expression& other = *comparison.arguments[1 - case_index];
  if (!other.type.IsFloatingPoint()) return nullptr;
  std::vector<ExpressionPtr> arguments = comparison.arguments[case_index]->arguments;
  bool has_self_comparison = false;
  for (size_t index = 0; index < arguments.size(); ++index) {
    if (index % 2 == 0 && index + 1 < arguments.size()) continue;
    const bool is_self_comparison = AreEqual(*arguments[index], other);
    std::vector<ExpressionPtr> operands = comparison.arguments;
    operands[case_index] = arguments[index];
    Expression call = comparison;
    call.arguments = operands;
    arguments[index] =
        is_self_comparison ? SimplifySelfComparison(call, nullptr) : MakeCall(call.function_name, std::move(operands));
    has_self_comparison |= is_self_comparison;
  }
  return has_self_comparison ? MakeCall("CASE", std::move(arguments)) : nullptr;
}

bool IsConditionArgument(const Expression& call, size_t index, bool is_condition) {
  const std::string& name = call.function_name;
  if (name == "CASE") return is_condition || (index % 2 == 0 && index + 1 < call.arguments.size());
  return name == "IS TRUE" || (is_condition && (name == "AND" || name == "OR"));
}

// Flink turns such a test into NOT, which it then moves into a comparison.
bool ActsAsNegation(const Expression& call, bool is_condition) {
  if (call.function_name != "IS FALSE" && call.function_name != "IS NOT TRUE") return false;
  const Expression& operand = *call.arguments[0];
  if (is_condition && call.function_name == "IS FALSE") return true;
  if (!IsComparison(operand)) return false;
  // The rewrite changes a result only for NaN.
  const bool may_compare_nan =
      operand.arguments[0]->type.IsFloatingPoint() || operand.arguments[1]->type.IsFloatingPoint();
  return std::ranges::all_of(operand.arguments, [&](const ExpressionPtr& argument) {
    return argument->is_not_null || (may_compare_nan && argument->constraints.is_not_null);
  });
}

ExpressionPtr Simplify(const ExpressionPtr& expression, bool is_condition, const ColumnPredicate& ignores_null) {
  static const std::set<std::string_view> kSimplifiedNames = {"AND", "OR", "NOT", "IS NULL", "IS NOT NULL"};
  if (expression->kind != Expression::Kind::kCall) return expression;
  Expression call = *expression;
  call.node_count = 1;
  for (size_t index = 0; index < call.arguments.size(); ++index) {
    ExpressionPtr& argument = call.arguments[index];
    argument = Simplify(argument, IsConditionArgument(call, index, is_condition), ignores_null);
    call.node_count += argument->node_count;
  }
  if (IsComparison(call) && AreEqual(*call.arguments[0], *call.arguments[1])) {
    return SimplifySelfComparison(call, ignores_null);
  }
  // Only NaN has another result without this rule.
  if (IsSelfDistinctnessTest(call) && call.arguments[0]->type.IsFloatingPoint())
    return MakeLiteral({call.function_name != "IS DISTINCT FROM"}, call.type);
  if (ExpressionPtr simplified = IsComparison(call) ? SimplifyComparisonWithCase(call) : nullptr) return simplified;
  if (ActsAsNegation(call, is_condition)) return MakeCall("NOT", call.arguments);
  if (kSimplifiedNames.contains(call.function_name)) {
    call = *MakeCall(call.function_name, call.arguments);
    call.overlooks_null |= expression->overlooks_null;
    call.call_location = expression->call_location;
  }
  return std::make_shared<Expression>(std::move(call));
}

}  // namespace

bool IsComparison(const Expression& expression) {
  static const std::set<std::string_view> kNames = {"=", "<>", "<", "<=", ">", ">="};
  return kNames.contains(expression.function_name);
}

bool IsSelfDistinctnessTest(const Expression& expression) {
  return expression.function_name.ends_with(" DISTINCT FROM") &&
         AreEqual(*expression.arguments[0], *expression.arguments[1]);
}

bool ContainsPredicate(const Expression& expression) {
  return (expression.kind == Expression::Kind::kCall && expression.type.kind == TypeKind::kBoolean) ||
         std::ranges::any_of(expression.arguments,
                             [](const ExpressionPtr& argument) { return ContainsPredicate(*argument); });
}

ExpressionPtr SimplifyPredicates(const ExpressionPtr& expression) { return Simplify(expression, false, nullptr); }

ExpressionPtr SimplifyCondition(const ExpressionPtr& condition, const ColumnPredicate& ignores_null) {
  return Simplify(condition, true, ignores_null);
}

}  // namespace lockstep
