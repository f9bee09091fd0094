#include "sql/planner/regular_join_refusals.h"

#include <algorithm>
#include <set>

#include "plan/connector_traits.h"
#include "plan/node_kinds.h"
#include "plan/order_sensitivity.h"
#include "plan/state_ttl.h"

namespace lockstep {
namespace {

// Refuses a key among the output `columns` of `node` that Flink takes for unique, although it can repeat.
void RefuseRepeatingKeys(const LogicalNode& node, const std::set<int>& columns, SqlLocation location) {
  const auto is_selected = [&](int column) { return columns.contains(column); };
  if (const auto* aggregate = std::get_if<WindowAggregateNode>(&node.operation)) {
    const WindowSpec& window = aggregate->window.spec;
    if (window.is_legacy && window.kind == WindowKind::kSession &&
        is_selected(static_cast<int>(aggregate->key_columns.size() + aggregate->aggregates.size()))) {
      throw PlanError(location,
                      "two sessions of a key can have the same SESSION_START, and in Flink this join keeps only the "
                      "later one; use the SESSION table function");
    }
    return;
  }
  const auto* deduplicate = std::get_if<DeduplicateNode>(&node.operation);
  if (deduplicate != nullptr && GetStateTtl(node) != 0 && std::ranges::all_of(deduplicate->key_columns, is_selected)) {
    throw PlanError(location,
                    "a deduplication with a TTL can emit a key again, and in Flink this join then forgets the earlier "
                    "row; give the deduplication a STATE_TTL hint of '0 s', or use an interval join");
  }
  if (HasOperation<UnionNode>(node)) return;
  const auto* calc = std::get_if<CalcNode>(&node.operation);
  int offset = 0;
  for (const LogicalNodePtr& input : node.inputs) {
    std::set<int> input_columns;
    for (const int column : columns) {
      const int input_column = calc != nullptr ? calc->projections[column]->column_index : column - offset;
      if (input_column >= 0 && input_column < std::ssize(input->schema)) input_columns.insert(input_column);
      // Flink follows a key through some casts.
      if (calc != nullptr && calc->projections[column]->function_name == "CAST")
        std::ranges::copy(CollectColumns(*calc->projections[column]),
                          std::inserter(input_columns, input_columns.end()));
    }
    RefuseRepeatingKeys(*input, input_columns, location);
    offset += static_cast<int>(input->schema.size());
  }
}

// An identical row renews a stored one, so the result depends on the columns that Flink's optimizer leaves in the
// state.
void RefuseUncertainColumns(const LogicalNode& node, const RegularJoinNode& join, size_t side) {
  for (const Field& field : node.inputs[side]->schema) {
    if (field.type.fields.empty()) continue;
    throw PlanError(node.location,
                    "a join with a TTL cannot keep the nested column '{}'; select its fields in a view of that input",
                    field.name);
  }
  if (side == 0 ? join.has_computed_left_key : join.has_computed_right_key) {
    throw PlanError(node.location,
                    "a join with a TTL must equate columns, not expressions; compute the key in a view of its input");
  }
}

void RefuseOrderSensitiveConsumer(const LogicalNode& node) {
  std::string reason = HasOperation<TopNNode>(node) || HasOperation<DeduplicateNode>(node)
                           ? "ROW_NUMBER ranks rows that tie in row order"
                           : "";
  if (const auto* aggregate = std::get_if<GroupAggregateNode>(&node.operation))
    reason = DescribeCallsOrderSensitivity(aggregate->aggregates, node.inputs.front()->schema);
  if (reason.empty() || !ContainsRegularJoin(node)) return;
  throw PlanError(node.location,
                  "{}, and Flink's state backend decides the order of a regular join's rows; use an interval or "
                  "temporal join, or sum a DECIMAL of at most {} digits",
                  reason, kMaxExactSumPrecision);
}

}  // namespace

void RefuseUnenforcedKeys(const Relation& join_input, SqlLocation location) {
  const RelationOperation& operation = join_input.operation;
  if (const auto* scan = std::get_if<ScanRelation>(&operation)) {
    const auto is_read = [&](int index) { return std::ranges::count(scan->stored_indexes, index) != 0; };
    if (scan->primary_key.empty() || !std::ranges::all_of(scan->primary_key, is_read) ||
        GetConnectorTraits(*scan->table).upserts_rows) {
      return;
    }
    throw PlanError(location,
                    "in Flink this join keeps only the last row of each PRIMARY KEY of table '{}'; declare the table "
                    "without that key to join all its rows, or join its versions with FOR SYSTEM_TIME AS OF",
                    scan->table->name);
  }
  if (std::holds_alternative<AggregateRelation>(operation) || std::holds_alternative<UnionRelation>(operation)) return;
  const auto* join = std::get_if<JoinRelation>(&operation);
  for (const RelationPtr& input : join_input.inputs) {
    RefuseUnenforcedKeys(*input, location);
    if (join != nullptr && join->temporal) return;
  }
}

void ValidateRegularJoins(const LogicalNode& root) {
  for (const LogicalNodePtr& input : root.inputs) ValidateRegularJoins(*input);
  RefuseOrderSensitiveConsumer(root);
  const auto* join = std::get_if<RegularJoinNode>(&root.operation);
  if (join == nullptr) return;
  for (size_t side = 0; side < root.inputs.size(); ++side) {
    std::set<int> columns;
    while (columns.size() < root.inputs[side]->schema.size()) columns.insert(static_cast<int>(columns.size()));
    RefuseRepeatingKeys(*root.inputs[side], columns, root.location);
    if (join->GetTtl(side) != 0) RefuseUncertainColumns(root, *join, side);
  }
}

}  // namespace lockstep
