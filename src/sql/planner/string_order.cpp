#include <algorithm>
#include <set>

#include "sql/planner/rewrites.h"

// Flink orders two strings by UTF-16 while both are Java objects, and by UTF-8 once one has been serialized. Which
// applies is known only after a filter has reached its final position, so the affected calls are resolved again here.
namespace lockstep {
namespace {

ExpressionPtr ResolveForSerializedRows(const ExpressionPtr& expression) {
  static const std::set<std::string_view> kAffectedNames = {"<",     "<=",   ">",        ">=",    "GREATEST",
                                                            "LEAST", "CASE", "COALESCE", "IFNULL"};
  if (!expression || IsLiteral(*expression)) return expression;
  if (IsColumn(*expression))
    return KeepOmittedFallback(*expression,
                               MakeColumnReference(expression->column_index, expression->type, /*is_serialized=*/true));
  Expression call = *expression;
  std::ranges::transform(call.arguments, call.arguments.begin(), ResolveForSerializedRows);
  if (kAffectedNames.contains(call.function_name) && call.arguments.back()->type.kind == TypeKind::kString) {
    return MakeCall(call.function_name, call.arguments, call.time_zone);
  }
  return std::make_shared<Expression>(std::move(call));
}

}  // namespace

bool OutputsSerializedRows(const LogicalNode& node) {
  if (std::holds_alternative<ScanNode>(node.operation)) return false;
  const auto* assign = std::get_if<WindowAssignNode>(&node.operation);
  const bool is_chained = std::holds_alternative<CalcNode>(node.operation) ||
                          std::holds_alternative<UnnestNode>(node.operation) ||
                          (assign != nullptr && assign->window.kind != WindowKind::kSession);
  return !is_chained || OutputsSerializedRows(*node.inputs[0]);
}

LogicalNodePtr SelectStringOrder(const LogicalNodePtr& node) {
  if (!OutputsSerializedRows(*node)) return node;
  LogicalNode result = *node;
  std::ranges::transform(result.inputs, result.inputs.begin(), SelectStringOrder);
  if (auto* calc = std::get_if<CalcNode>(&result.operation)) {
    calc->filter = ResolveForSerializedRows(calc->filter);
    std::ranges::transform(calc->projections, calc->projections.begin(), ResolveForSerializedRows);
  }
  std::visit(
      [](auto& join) {
        if constexpr (requires { join.condition; })
          join.condition.residual = ResolveForSerializedRows(join.condition.residual);
      },
      result.operation);
  return std::make_shared<LogicalNode>(std::move(result));
}

}  // namespace lockstep
