#include "sql/planner/bound_conditions.h"
#include "sql/planner/contradiction.h"
#include "sql/planner/rewrites.h"
#include "sql/refusals/required_columns.h"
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

// Whether the aggregate `relation` computes values that read a column of `window`, but may not depend on one.
bool HasRemovableBoundUse(const Relation& relation, const Relation& window) {
  RelationOperation operation = relation.operation;
  Expressions& keys = std::get<AggregateRelation>(operation).keys;
  Expressions grouped_values = std::exchange(keys, {});
  Expressions values;
  for (const ExpressionPtr* value : CollectExpressions(operation)) values.push_back(*value);
  for (const Relation* input = relation.inputs[0].get(); input != &window; input = input->inputs[0].get()) {
    if (const auto* filter = std::get_if<FilterRelation>(&input->operation)) {
      values.push_back(MakeCondition(filter->conjuncts));
    } else {
      values = SubstituteProjection(values, *input);
      grouped_values = SubstituteProjection(grouped_values, *input);
    }
  }
  std::ranges::copy_if(grouped_values, std::back_inserter(values), [](const auto& key) { return !IsColumn(*key); });
  std::erase_if(values, [&](const ExpressionPtr& value) { return FindReadWindow(*value, window) == nullptr; });
  const std::set<int> columns = DependenceProver().FindRequiredColumns(values, {window.columns});
  return !values.empty() && columns.lower_bound(window.inputs[0]->column_count()) == columns.end();
}

bool ReadsNotNullTimestamp(const ExpressionPtr& value) {
  return (IsColumn(*value) && value->type.IsTimestamp() && value->constraints.is_not_null) ||
         std::ranges::any_of(value->arguments, ReadsNotNullTimestamp);
}

bool MayOmitBound(const ExpressionPtr& value) {
  return (value->omitted_fallback && ReadsNotNullTimestamp(value->omitted_fallback)) ||
         std::ranges::any_of(value->arguments, MayOmitBound);
}

}  // namespace

Refusals FindOmittedBoundUses(const Relation& query) {
  for (const RelationPtr& input : query.inputs) {
    if (Refusals refusals = FindOmittedBoundUses(*input); !refusals.empty()) return refusals;
  }
  const Relation* window = FindSlicingWindow(query);
  for (const Relation* relation = &query; window != nullptr && relation != window;
       relation = relation->inputs[0].get()) {
    RelationOperation operation = relation->operation;
    if (std::ranges::none_of(CollectExpressions(operation), [](const auto* value) { return MayOmitBound(*value); }))
      continue;
    return {{relation->location,
             "the first argument of an IFNULL is NOT NULL, but Flink still reads a window bound in the second, which "
             "changes the sessions or the order in which aggregates read rows; write the first argument alone"}};
  }
  return {};
}

Refusals FindRemovableBoundUses(const Relation& query) {
  for (const RelationPtr& input : query.inputs) {
    if (Refusals refusals = FindRemovableBoundUses(*input); !refusals.empty()) return refusals;
  }
  const Relation* window = FindSlicingWindow(query);
  if (window == nullptr || !HasRemovableBoundUse(query, *window)) return {};
  return {{query.location,
           "this aggregation has a condition on a window bound that may make no difference, and Flink's optimizer may "
           "remove it, which changes the sessions or the order in which aggregates read rows; remove the condition"}};
}

Refusals FindConstantBoundTests(const Relation& query) { return BoundTestTracer().FindRefusals(query); }

}  // namespace lockstep
