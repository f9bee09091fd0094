#include "sql/planner/contradiction.h"
#include "sql/planner/rewrites.h"
#include "sql/refusals/value_tracer.h"
#include "sql/relation/predicate_simplification.h"

// Flink's aggregate merges slices only if it reads no window bound, so the removal of such a test changes its order.
namespace lockstep {
namespace {

struct BoundTrait {
  const WindowSpec* window = nullptr;        // Whose bound the value reads.
  std::optional<SqlLocation> constant_test;  // Of such a bound, in the value.

  void Merge(const BoundTrait& other) {
    if (window == nullptr) window = other.window;
    if (!constant_test) constant_test = other.constant_test;
  }
};

bool MayIgnoreOperand(const Expression& call) {
  const std::string& name = call.function_name;
  const Expressions& operands = call.arguments;
  if (name.ends_with(" NULL")) return IsColumn(*operands[0]) || operands[0]->constraints.is_not_null;
  if (IsComparison(call)) return ToString(*operands[0]) == ToString(*operands[1]);
  const auto is_constant_condition = [](const ExpressionPtr& operand) {
    return IsLiteral(*operand) && operand->type.kind == TypeKind::kBoolean;
  };
  if (name == "CASE") return is_constant_condition(operands[0]);
  return (name == "AND" || name == "OR") && (std::ranges::any_of(operands, is_constant_condition) ||
                                             (name == "AND" ? HasContradiction(operands) : CoversAllValues(operands)));
}

class BoundTestTracer final : public ValueTracer<BoundTrait> {
  BoundTrait DeriveWindowColumn(const WindowRelation& window) override { return {&window.window}; }

  BoundTrait DeriveCall(const Expression& call, const Traits& arguments) override {
    BoundTrait result = MergeTraits(arguments);
    if (result.window != nullptr && !result.constant_test && MayIgnoreOperand(call)) result.constant_test = location();
    return result;
  }

  BoundTrait DeriveTerm(const AggregateTerm& /*term*/, const BoundTrait& argument, const BoundTrait& filter) override {
    const auto* aggregate = std::get_if<AggregateRelation>(&relation().operation);
    const BoundTrait input = MergeTraits({argument, filter});
    if (aggregate != nullptr && input.constant_test && DependsOnSlicing(*aggregate, *input.window)) {
      AddRefusal({*input.constant_test,
                  "this condition on a window bound is constant, and Flink's optimizer may remove it, which changes "
                  "the order in which the query's aggregates read rows; remove the condition"});
    }
    return {};
  }

  // Above any other operator, the windows are already assigned.
  void AdjustOutput(int /*column*/, BoundTrait& trait) override {
    const RelationOperation& operation = relation().operation;
    if (!std::holds_alternative<WindowRelation>(operation) && !std::holds_alternative<ProjectRelation>(operation) &&
        !std::holds_alternative<FilterRelation>(operation))
      trait = {};
  }
};

}  // namespace

Refusals FindConstantBoundTests(const Relation& query) { return BoundTestTracer().FindRefusals(query); }

}  // namespace lockstep
