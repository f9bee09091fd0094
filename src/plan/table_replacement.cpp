#include "plan/table_replacement.h"

#include <utility>

#include "plan/fingerprint.h"

namespace lockstep {
namespace {

LogicalNodePtr ReplaceScannedTables(const LogicalNode& node, const std::vector<TablePtr>& tables) {
  auto copy = std::make_shared<LogicalNode>(node);
  if (auto* scan = std::get_if<ScanNode>(&copy->operation)) scan->table = tables.at(scan->table->table_index);
  for (LogicalNodePtr& input : copy->inputs) input = ReplaceScannedTables(*input, tables);
  return copy;
}

// The check of a NOT NULL column has the name of the sink as a literal.
LogicalNodePtr ReplaceSinkName(const LogicalNodePtr& node, const std::string& name, const std::string& replacement) {
  if (name == replacement) return node;
  auto copy = std::make_shared<LogicalNode>(*node);
  auto* calc = std::get_if<CalcNode>(&copy->operation);
  if (calc == nullptr && !std::holds_alternative<UnionNode>(copy->operation)) return node;
  for (LogicalNodePtr& input : copy->inputs) input = ReplaceSinkName(input, name, replacement);
  if (calc == nullptr) return copy;
  for (ExpressionPtr& projection : calc->projections) {
    if (projection->function_name != "$ENFORCE_NOT_NULL") continue;
    auto call = std::make_shared<Expression>(*projection);
    ExpressionPtr& column_name = call->arguments.at(1);
    column_name =
        MakeLiteral({replacement + column_name->literal.Get<std::string>().substr(name.size())}, column_name->type);
    projection = std::move(call);
  }
  return copy;
}

}  // namespace

Query ReplaceTables(Query query, const std::vector<TablePtr>& tables) {
  const bool has_one_root = query.root == query.unfiltered_root;
  const TablePtr earlier_sink = std::exchange(query.sink, tables.at(query.sink->table_index));
  const auto replace_tables = [&](const LogicalNodePtr& root) {
    return ReplaceScannedTables(*ReplaceSinkName(root, earlier_sink->name, query.sink->name), tables);
  };
  query.root = replace_tables(query.root);
  query.unfiltered_root = has_one_root ? query.root : replace_tables(query.unfiltered_root);
  return query;
}

std::string ComputeFingerprintWithSinkName(const Query& query, const std::string& sink_name) {
  return ComputeFingerprint(*ReplaceSinkName(query.unfiltered_root, query.sink->name, sink_name));
}

void EditTables(LogicalPlan& plan, const std::function<void(TableDefinition& table)>& edit_table) {
  for (TablePtr& table : plan.tables) {
    auto copy = std::make_shared<TableDefinition>(*table);
    edit_table(*copy);
    table = std::move(copy);
  }
  for (Query& query : plan.queries) query = ReplaceTables(std::move(query), plan.tables);
}

std::vector<TableAssignment> ListTableAssignments(const LogicalPlan& plan) {
  std::vector<TableAssignment> assignments;
  assignments.reserve(plan.tables.size());
  for (const TablePtr& table : plan.tables) assignments.push_back({table->name, table->declaration_index});
  return assignments;
}

LogicalPlan AssignTables(LogicalPlan plan, const std::vector<TableAssignment>& assignments) {
  std::map<int, TablePtr> unassigned_tables;  // By declaration index.
  for (const TablePtr& table : plan.tables) {
    if (table->declaration_index >= 0) unassigned_tables[table->declaration_index] = table;
  }
  std::vector<TablePtr> replacements(plan.tables.size());  // By earlier id.
  const TimeZone time_zone = plan.tables.front()->time_zone;
  plan.tables.clear();
  for (const auto& [name, declaration_index] : assignments) {
    auto table = std::make_shared<TableDefinition>(TableDefinition{.time_zone = time_zone});
    if (declaration_index >= 0) {
      const auto declared = unassigned_tables.extract(declaration_index);
      LOCKSTEP_CHECK(!declared.empty(), "declaration {} of table '{}' has two ids", declaration_index, name);
      *table = *declared.mapped();
      replacements[table->table_index] = table;
    }
    table->name = name;
    table->table_index = static_cast<TableId>(plan.tables.size());
    plan.tables.push_back(std::move(table));
  }
  LOCKSTEP_CHECK(unassigned_tables.empty(), "{} declared tables have no id", unassigned_tables.size());
  for (Query& query : plan.queries) query = ReplaceTables(std::move(query), replacements);
  return plan;
}

}  // namespace lockstep
