#include "expression/row_evaluator.h"

#include <absl/container/inlined_vector.h>

#include "expression/kernel.h"

namespace lockstep {
namespace {

Value Evaluate(const Expression& expression, const Row& row);

// AND stops at the first FALSE and OR at the first TRUE: that is `dominant_value`.
Value EvaluateConnective(const Expression& call, const Row& row, bool dominant_value) {
  bool has_null = false;
  for (const ExpressionPtr& argument : call.arguments) {
    const Value value = Evaluate(*argument, row);
    if (!value.IsNull() && value.Get<bool>() == dominant_value) return {dominant_value};
    has_null |= value.IsNull();
  }
  return has_null ? Value{} : Value{!dominant_value};
}

Value EvaluateCase(const Expression& call, const Row& row) {
  for (size_t index = 0; index + 1 < call.arguments.size(); index += 2) {
    const Value condition = Evaluate(*call.arguments[index], row);
    if (!condition.IsNull() && condition.Get<bool>()) return Evaluate(*call.arguments[index + 1], row);
  }
  return Evaluate(*call.arguments.back(), row);
}

Value Evaluate(const Expression& expression, const Row& row) {
  if (expression.kind == Expression::Kind::kColumn) return row[expression.column_index];
  if (expression.kind == Expression::Kind::kLiteral) return expression.literal;
  if (!expression.kernel) {
    if (expression.function_name == "CASE") return EvaluateCase(expression, row);
    return EvaluateConnective(expression, row, expression.function_name == "OR");
  }
  absl::InlinedVector<Value, 3> arguments;
  for (const ExpressionPtr& argument : expression.arguments) arguments.push_back(Evaluate(*argument, row));
  return expression.kernel->EvaluateRow(arguments);
}

}  // namespace

RowEvaluator CompileRowEvaluator(const ExpressionPtr& expression) {
  return [expression](const Row& row) { return Evaluate(*expression, row); };
}

}  // namespace lockstep
