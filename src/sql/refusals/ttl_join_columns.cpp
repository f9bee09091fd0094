#include "sql/planner/regular_join_refusals.h"
#include "sql/refusals/refusal_rules.h"
#include "sql/refusals/required_columns.h"

// In Flink, a row that equals a stored one renews its TTL, so both planners must store the same columns.
namespace lockstep {
namespace {

bool HasTtl(const Relation& relation, const LogicalNode& root) {
  return HasJoinTtl(relation, root, 0) || HasJoinTtl(relation, root, 1);
}

bool HasOmittedColumn(const ExpressionPtr& value) {
  return (value->omitted_fallback && value->omitted_fallback->literal.IsNull()) ||
         std::ranges::any_of(value->arguments, HasOmittedColumn);
}

// Returns whether `relation` contains a join with a TTL.
bool AddOmittedColumnRefusals(const Relation& relation, const LogicalNode& root, Refusals& refusals) {
  bool has_ttl_join = HasTtl(relation, root);
  for (const RelationPtr& input : relation.inputs) has_ttl_join |= AddOmittedColumnRefusals(*input, root, refusals);
  if (!has_ttl_join || !refusals.empty()) return has_ttl_join;
  RelationOperation operation = relation.operation;
  if (std::ranges::any_of(CollectExpressions(operation),
                          [](const ExpressionPtr* value) { return HasOmittedColumn(*value); })) {
    refusals.push_back({relation.location,
                        "the first argument of an IFNULL is NOT NULL, but Flink's join with a TTL keeps the columns of "
                        "the second, which decides which rows renew each other; write the first argument alone"});
  }
  return true;
}

// `required_columns` number the columns of both inputs.
Refusals CheckStoredColumns(const Relation& join, size_t side, const std::set<int>& required_columns) {
  const Relation& input = *join.inputs[side];
  const int offset = side == 0 ? 0 : join.inputs[0]->column_count();
  const char* side_name = side == 0 ? "left" : "right";
  // They distinguish no rows, whether Flink stores them or not.
  const std::set<int> fixed_columns = FindFixedColumns(DescribeOutputRows(input).facts);
  if (std::ssize(fixed_columns) == input.column_count()) {
    return {{join.location,
             fmt::format("the query reads only constant columns of the {} input, which has a TTL, so Flink's "
                         "optimizer decides which of its rows renew each other; select another column of it",
                         side_name)}};
  }
  for (int column = 0; column < input.column_count(); ++column) {
    if (required_columns.contains(offset + column) || fixed_columns.contains(column)) continue;
    return {
        {join.location,
         fmt::format("the query reads '{}' of the {} input only in an expression that Flink's optimizer may simplify "
                     "or move, which decides which rows of this join with a TTL renew each other; simplify that "
                     "expression, or select the column too",
                     input.columns[column].name, side_name)}};
  }
  return {};
}

}  // namespace

Refusals FindUncertainStoredColumns(const Relation& query, const Relation& pruned_query, const LogicalNode& root) {
  Refusals refusals;
  AddOmittedColumnRefusals(query, root, refusals);
  const auto check_join = [&](const Relation& relation, std::set<int> columns) {
    const DependenceProver::Rows rows = DescribeInputRows(relation);
    columns.merge(DependenceProver().FindComparedColumns(std::get<JoinRelation>(relation.operation).conjuncts, rows,
                                                         relation.inputs[0]->column_count()));
    for (size_t side = 0; side < 2 && refusals.empty(); ++side) {
      if (HasJoinTtl(relation, root, side)) refusals = CheckStoredColumns(relation, side, columns);
    }
  };
  RequiredColumnTracer([&](const Relation& relation) { return HasTtl(relation, root); }, check_join)
      .TraceQuery(pruned_query);
  return refusals;
}

}  // namespace lockstep
