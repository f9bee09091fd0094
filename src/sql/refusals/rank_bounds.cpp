#include "sql/refusals/refusal_rules.h"
#include "sql/relation/predicate_simplification.h"

namespace lockstep {

// Flink reads the digits of such a bound without their decimal point.
Refusals FindFractionalRankBounds(const Relation& query) {
  for (const RelationPtr& input : query.inputs) {
    if (Refusals refusals = FindFractionalRankBounds(*input); !refusals.empty()) return refusals;
  }
  const auto* filter = std::get_if<FilterRelation>(&query.operation);
  if (filter == nullptr || !std::holds_alternative<RankRelation>(query.inputs[0]->operation)) return {};
  const auto is_number = [&](const ExpressionPtr& operand) {
    return (operand->function_name == "CAST" ? operand->arguments[0] : operand)->column_index ==
           query.column_count() - 1;
  };
  const auto is_fraction = [](const ExpressionPtr& operand) {
    return IsLiteral(*operand) && !operand->type.IsInteger();
  };
  const auto is_fractional_bound = [&](const ExpressionPtr& conjunct) {
    return IsComparison(*conjunct) && std::ranges::any_of(conjunct->arguments, is_number) &&
           std::ranges::any_of(conjunct->arguments, is_fraction);
  };
  if (std::ranges::none_of(filter->conjuncts, is_fractional_bound)) return {};
  return {{query.location, "Flink misreads a bound of ROW_NUMBER that is no integer; write an integer"}};
}

}  // namespace lockstep
