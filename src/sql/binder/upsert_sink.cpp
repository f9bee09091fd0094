#include "sql/binder/upsert_sink.h"

#include <algorithm>

#include "plan/connector_traits.h"
#include "plan/result_bounds.h"

namespace lockstep {

void DeriveUpsertKeyFields(const CreateTableStatement& statement, TableDefinition& table) {
  const ConnectorTraits traits = GetConnectorTraits(table);
  const bool has_key = !statement.primary_key.empty() || table.options.contains("key.fields");
  if (!traits.is_changelog && !(traits.upserts_rows && has_key)) return;
  if (statement.primary_key.empty() || table.options.contains("key.fields")) {
    throw PlanError(statement.name.location, "the '{}' table '{}' needs a PRIMARY KEY, and no 'key.fields'",
                    table.options.at("connector").value, table.name);
  }
  TableOption& option = table.options["key.fields"];
  option.location = statement.primary_key.front().location;
  for (const SyntaxName& name : statement.primary_key) option.value += (option.value.empty() ? "" : ";") + name.text;
}

std::set<int> ValidateUpsertKey(const BoundTable& sink, const LogicalNode& root,
                                const std::vector<WindowIdentity>& window_identities) {
  const TableDefinition& table = *sink.definition;
  const ConnectorTraits traits = GetConnectorTraits(table);
  if (!traits.upserts_rows || sink.statement.primary_key.empty()) return {};
  const Schema& columns = table.physical_columns;
  std::set<int> key_columns;
  WindowIdentity identity = WindowIdentity::kNone;
  for (const SyntaxName& name : sink.statement.primary_key) {
    const auto column = static_cast<int>(std::ranges::find(columns, name.text, &Field::name) - columns.begin());
    key_columns.insert(column);
    identity = std::max(identity, window_identities.at(column));
  }
  if (identity == WindowIdentity::kNone || EmitsRowsAtOnce(root)) {
    throw PlanError(
        "the PRIMARY KEY of the '{}' table '{}' must contain the window_start, window_end or window_time of "
        "a window's result: rows are written in no particular order, so an older one could replace a newer one{}",
        table.options.at("connector").value, table.name,
        traits.is_changelog ? "" : ". To append the rows, declare the table without a PRIMARY KEY");
  }
  return identity == WindowIdentity::kPeriod ? key_columns : std::set<int>();
}

}  // namespace lockstep
