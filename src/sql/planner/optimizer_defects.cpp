#include <algorithm>
#include <set>

#include "plan/connector_traits.h"
#include "sql/planner/contradiction.h"
#include "sql/planner/rewrites.h"
#include "sql/planner/selectivity.h"

// Queries whose operators Flink's optimizer replaces by others with different results, for some spellings or cost
// estimates only. See journal/planner-model.md.
namespace lockstep {
namespace {

bool HasGroupingSets(const Relation& relation) {
  const auto* union_relation = std::get_if<UnionRelation>(&relation.operation);
  return union_relation != nullptr && union_relation->joins_grouping_sets;
}

bool ContainsGroupingSets(const RelationPtr& relation) {
  return HasGroupingSets(*relation) || std::ranges::any_of(relation->inputs, ContainsGroupingSets);
}

bool RejectsAllRows(const FilterRelation& filter, const Relation& input) {
  const auto is_false_null_test = [&](const ExpressionPtr& test) {
    return test->function_name == "IS NULL" &&
           (IsNotNull(*test->arguments[0], input.columns) || test->arguments[0]->constraints.is_not_null);
  };
  Expressions conjuncts = filter.conjuncts;
  std::ranges::copy(CollectKnownConjuncts(input), std::back_inserter(conjuncts));
  return HasNormalizedContradiction(conjuncts, input.columns) ||
         std::ranges::any_of(filter.conjuncts, [&](const ExpressionPtr& conjunct) {
           return std::ranges::all_of(SplitOperands(conjunct, "OR"), is_false_null_test);
         });
}

bool NeverMatches(const JoinRelation& join, const Relation& relation) {
  Expressions conjuncts = join.conjuncts;
  std::ranges::copy(CollectKnownConjuncts(*relation.inputs[0]), std::back_inserter(conjuncts));
  for (const ExpressionPtr& conjunct : CollectKnownConjuncts(*relation.inputs[1])) {
    conjuncts.push_back(ShiftColumns(conjunct, relation.inputs[0]->column_count()));
  }
  RelationColumns columns = relation.inputs[0]->columns;
  std::ranges::copy(relation.inputs[1]->columns, std::back_inserter(columns));
  return HasNormalizedContradiction(conjuncts, columns);
}

bool IsEmpty(const RelationPtr& relation) {
  const RelationOperation& operation = relation->operation;
  if (std::holds_alternative<UnionRelation>(operation)) return std::ranges::all_of(relation->inputs, IsEmpty);
  if (const auto* join = std::get_if<JoinRelation>(&operation)) {
    const bool keeps_left = PadsRightSide(join->type) || join->type == JoinType::kAnti;
    const bool keeps_right = PadsLeftSide(join->type);
    const bool is_left_empty = IsEmpty(relation->inputs[0]);
    const bool is_right_empty = IsEmpty(relation->inputs[1]);
    if ((keeps_left && !is_left_empty) || (keeps_right && !is_right_empty)) return false;
    return is_left_empty || is_right_empty || NeverMatches(*join, *relation);
  }
  const auto* filter = std::get_if<FilterRelation>(&operation);
  return (filter != nullptr && RejectsAllRows(*filter, *relation->inputs[0])) ||
         std::ranges::any_of(relation->inputs, IsEmpty);
}

// Without the operator, late rows are kept and rows are not serialized.
void RefuseRemovableOperator(const RelationPtr& relation) {
  const auto* join = std::get_if<JoinRelation>(&relation->operation);
  if (relation->inputs.size() < 2 || HasGroupingSets(*relation)) return;
  const auto input_count = std::ssize(relation->inputs) - std::ranges::count_if(relation->inputs, IsEmpty);
  if ((input_count == 1 || (join != nullptr && NeverMatches(*join, *relation))) && !IsEmpty(relation)) {
    throw PlanError(relation->location,
                    "a condition of this {} or of one of its inputs is never true, so Flink's optimizer may remove the "
                    "operator, which changes the result; correct the condition, or select from the other input alone",
                    join != nullptr ? "join" : "UNION ALL");
  }
}

// Whether `columns` of `relation` include all keys of a GROUP BY with grouping sets, unchanged.
bool CoversGroupingKeys(const Relation& relation, const Expressions& columns) {
  if (const auto* aggregate = std::get_if<AggregateRelation>(&relation.operation)) {
    ExpressionSet set;
    for (const ExpressionPtr& column : columns) set.FindOrAdd(column);
    for (int key = 0; key < std::ssize(aggregate->keys); ++key) {
      if (set.Find(*relation.MakeReference(key)) < 0) return false;
    }
    return aggregate->expanded_key_count > 0;
  }
  Expressions input_columns = columns;
  if (std::holds_alternative<RankRelation>(relation.operation)) {
    std::erase_if(input_columns, [&](const ExpressionPtr& column) {
      return !ReadsOnlyColumns(*column, 0, relation.column_count() - 1);
    });
  }
  if (const auto* project = std::get_if<ProjectRelation>(&relation.operation)) {
    for (ExpressionPtr& column : input_columns)
      column = SubstituteColumns(column, project->expressions, relation.location);
  } else if (!HasGroupingSets(relation) && !std::holds_alternative<FilterRelation>(relation.operation) &&
             !std::holds_alternative<RankRelation>(relation.operation)) {
    return false;
  }
  return std::ranges::all_of(relation.inputs,
                             [&](const RelationPtr& input) { return CoversGroupingKeys(*input, input_columns); });
}

// Flink takes the keys of grouping sets for unique, although a subtotal and a NULL key collide.
void RefuseRemovableAggregate(const AggregateRelation& aggregate, const Relation& relation) {
  if (std::ranges::all_of(aggregate.terms, &AggregateTerm::IsIdentityForOneRow) &&
      CoversGroupingKeys(*relation.inputs[0], aggregate.keys)) {
    throw PlanError(relation.location,
                    "Flink's optimizer may remove an aggregate that groups the result of ROLLUP, CUBE or GROUPING SETS "
                    "by the same keys, and then does not merge a subtotal with a NULL key; select COUNT(*) as well");
  }
}

bool RanksByAscendingTime(const LogicalNode& node) {
  if (const auto* deduplicate = std::get_if<WindowDeduplicateNode>(&node.operation)) return !deduplicate->keeps_last;
  const auto* top = std::get_if<WindowTopNNode>(&node.operation);
  return std::holds_alternative<DeduplicateNode>(node.operation) ||
         (top != nullptr && top->sorts_by_event_time && !top->sort_columns[0].is_descending);
}

// Adds the order that each table of `relation` selects. Plain files select none.
void CollectScanOrders(const Relation& relation, std::set<std::string>& orders) {
  for (const RelationPtr& input : relation.inputs) CollectScanOrders(*input, orders);
  const auto* scan = std::get_if<ScanRelation>(&relation.operation);
  if (scan == nullptr) return;
  const auto& options = scan->table->options;
  if (const auto order = options.find("scan.order"); order != options.end()) {
    orders.insert(order->second.value);
  } else if (GetConnectorTraits(*scan->table).has_topics) {
    orders.insert("append");
  }
}

bool HasEventTimeOperator(const RelationPtr& relation) {
  const RelationOperation& operation = relation->operation;
  return std::holds_alternative<WindowRelation>(operation) || std::holds_alternative<AggregateRelation>(operation) ||
         std::holds_alternative<RankRelation>(operation) || std::holds_alternative<JoinRelation>(operation) ||
         std::holds_alternative<OverRelation>(operation) || std::ranges::any_of(relation->inputs, HasEventTimeOperator);
}

}  // namespace

void RefuseLostAppendOrder(const Relation& original, const RelationPtr& rewritten) {
  std::set<std::string> original_orders;
  std::set<std::string> remaining_orders;
  CollectScanOrders(original, original_orders);
  CollectScanOrders(*rewritten, remaining_orders);
  if (!original_orders.contains("append") || !remaining_orders.empty() || !HasEventTimeOperator(rewritten)) return;
  throw PlanError(original.location,
                  "the query's plain files take append order only from an input of UNION ALL whose condition is never "
                  "true, and without that input other rows are late; correct the condition, or remove the input");
}

void RefuseRemovableRelations(const RelationPtr& relation) {
  std::ranges::for_each(relation->inputs, RefuseRemovableRelations);
  RefuseRemovableOperator(relation);
  if (const auto* aggregate = std::get_if<AggregateRelation>(&relation->operation)) {
    RefuseRemovableAggregate(*aggregate, *relation);
  }
  const auto* join = std::get_if<JoinRelation>(&relation->operation);
  if (join != nullptr && !OutputsRightSide(join->type) && ContainsGroupingSets(relation->inputs[1])) {
    throw PlanError(relation->location,
                    "in a subquery of EXISTS or IN, Flink's optimizer drops the subtotals of ROLLUP, CUBE and GROUPING "
                    "SETS; use a join");
  }
}

// Flink then leaves a projection between the ROW_NUMBER and its bound, and so does not recognize the deduplication.
void RefuseUnrecognizedRanks(const LogicalNode& node) {
  for (const LogicalNodePtr& input : node.inputs) RefuseUnrecognizedRanks(*input);
  const auto* calc = std::get_if<CalcNode>(&node.operation);
  if (calc == nullptr || !calc->filter || !RanksByAscendingTime(*node.inputs[0])) return;
  const auto has_cost = [](const ExpressionPtr& output) {
    return output->kind == Expression::Kind::kCall && output->function_name != "CAST";
  };
  if (std::ranges::any_of(calc->projections, has_cost) &&
      std::ranges::any_of(SplitOperands(calc->filter, "AND"), HasUnstableSelectivity)) {
    throw PlanError(node.inputs[0]->location,
                    "with this filter and a computed column above it, Flink's optimizer may run the ROW_NUMBER as an "
                    "OVER aggregate, which drops other late rows; select IF(condition, 1, 0) AS flag in the input of "
                    "the ROW_NUMBER, and filter by flag = 1");
  }
}

}  // namespace lockstep
