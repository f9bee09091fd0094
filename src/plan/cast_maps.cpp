#include "plan/cast_maps.h"

#include "expression/map_cast_order.h"

namespace lockstep {
namespace {

bool ContainsMapCast(const LogicalNodePtr& node) {
  const auto* calc = std::get_if<CalcNode>(&node->operation);
  return (calc != nullptr && std::ranges::any_of(calc->projections, HasMapCast)) ||
         std::ranges::any_of(node->inputs, ContainsMapCast);
}

bool ReadsMapColumn(const ExpressionPtr& expression) {
  return HasMapType(expression->type) &&
         (expression->kind == Expression::Kind::kColumn || std::ranges::any_of(expression->arguments, ReadsMapColumn));
}

bool ListsMapColumn(const ExpressionPtr& expression) {
  return (ListsMapEntries(*expression) && ReadsMapColumn(expression->arguments[0])) ||
         std::ranges::any_of(expression->arguments, ListsMapColumn);
}

template <typename Operation>
bool OperationComparesCastMaps(const Operation& operation, const LogicalNode& node) {
  std::vector<int> columns;
  if constexpr (requires { operation.key_columns; }) columns = operation.key_columns;
  if constexpr (requires { operation.condition.keys; }) {
    if (ListsCastMapOfInput(operation.condition.residual, node)) return true;
    for (const auto& key : operation.condition.keys) columns.push_back(key.left_column);
  }
  if constexpr (requires { operation.aggregates; }) {
    for (const AggregateCall& call : operation.aggregates) {
      if (call.is_distinct && call.argument_column >= 0) columns.push_back(call.argument_column);
    }
  }
  const auto is_map = [&](int column) { return HasMapType(node.inputs.front()->schema.at(column).type); };
  return std::ranges::any_of(columns, is_map) && std::ranges::any_of(node.inputs, ContainsMapCast);
}

}  // namespace

bool ListsCastMapOfInput(const ExpressionPtr& expression, const LogicalNode& node) {
  return expression && ListsMapColumn(expression) && std::ranges::any_of(node.inputs, ContainsMapCast);
}

bool ComparesCastMaps(const LogicalNode& node) {
  return std::visit([&](const auto& operation) { return OperationComparesCastMaps(operation, node); }, node.operation);
}

}  // namespace lockstep
