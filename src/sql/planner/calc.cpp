#include "sql/planner/calc.h"

#include <algorithm>

#include "sql/plan_limits.h"

namespace lockstep {
namespace {

bool IsIdentity(const CalcView& calc) {
  if (calc.filter || calc.projections.size() != calc.input->schema.size()) return false;
  for (size_t i = 0; i < calc.projections.size(); ++i) {
    if (calc.projections[i]->column_index != static_cast<int>(i)) return false;
  }
  return true;
}

}  // namespace

Expressions MakeReferences(const LogicalNode& node) {
  Expressions references;
  for (const Field& field : node.schema) {
    references.push_back(MakeColumnReference(static_cast<int>(references.size()), field.type));
  }
  return references;
}

CalcView ViewAsCalc(const LogicalNodePtr& node) {
  if (const auto* calc = std::get_if<CalcNode>(&node->operation))
    return {node->inputs[0], calc->filter, calc->projections};
  return {node, nullptr, MakeReferences(*node)};
}

LogicalNodePtr MakeCalc(const LogicalNodePtr& input, const ExpressionPtr& filter, const Expressions& projections,
                        const std::vector<std::string>& names, SqlLocation location) {
  const CalcView inner = ViewAsCalc(input);
  Expressions conjuncts = inner.filter ? SplitOperands(inner.filter, "AND") : Expressions{};
  if (filter)
    std::ranges::move(SplitOperands(SubstituteColumns(filter, inner.projections, location), "AND"),
                      std::back_inserter(conjuncts));
  CalcView merged{inner.input, CombineOperands(conjuncts, "AND")};

  Schema schema;
  int64_t size = 0;
  for (const ExpressionPtr& projection : projections) {
    const size_t index = schema.size();
    const std::string own_name =
        IsColumn(*projection) ? input->schema[projection->column_index].name : fmt::format("$f{}", index);
    schema.push_back({index < names.size() ? names[index] : own_name, projection->type});
    merged.projections.push_back(SubstituteColumns(projection, inner.projections, location));
    size += MeasureExpression(*merged.projections.back(), location);
    if (size > kMaxQuerySize)
      throw PlanError(location, "the expanded select list exceeds the limit of {} terms", kMaxQuerySize);
  }
  if (IsIdentity(merged)) {
    return std::make_shared<LogicalNode>(
        LogicalNode{inner.input->operation, inner.input->inputs, std::move(schema), inner.input->location});
  }
  return std::make_shared<LogicalNode>(
      LogicalNode{CalcNode{merged.filter, std::move(merged.projections)}, {inner.input}, std::move(schema), location});
}

}  // namespace lockstep
