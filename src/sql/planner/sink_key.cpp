#include "sql/planner/sink_key.h"

#include "plan/connector_traits.h"
#include "plan/result_bounds.h"
#include "plan/updating_results.h"
#include "sql/planner/result_key.h"
#include "sql/planner/stream.h"

namespace lockstep {

std::set<int> ValidateSinkKey(const BoundTable& sink, const LogicalNodePtr& root,
                              const std::vector<WindowIdentity>& window_identities) {
  const TableDefinition& table = *sink.definition;
  const ConnectorTraits traits = GetConnectorTraits(table);
  const Schema& columns = table.physical_columns;
  std::set<int> key_columns;
  for (const SyntaxName& name : sink.statement.primary_key)
    key_columns.insert(static_cast<int>(std::ranges::find(columns, name.text, &Field::name) - columns.begin()));
  const bool upserts_rows = traits.upserts_rows && !key_columns.empty();

  if (HasUpdatingResult(*root)) {
    if (!traits.accepts_any_update && !upserts_rows) {
      RefuseUpdatingResult(*root, fmt::format("Table '{}' only appends rows", table.name),
                           "write them to an 'upsert-kafka' or 'jdbc' table with a PRIMARY KEY");
    }
    if (!key_columns.empty()) ValidateUpdatingKey(root, key_columns, table.name);
    return key_columns;
  }
  if (!upserts_rows) return {};

  WindowIdentity identity = WindowIdentity::kNone;
  for (const int column : key_columns) identity = std::max(identity, window_identities.at(column));
  if (EmitsRowsAtOnce(*root) || (identity == WindowIdentity::kNone && !IsUniqueInWindow(root, key_columns))) {
    throw PlanError(
        "the PRIMARY KEY of the '{}' table '{}' must contain the window_start, window_end or window_time of "
        "a window's result, or all keys of that result: other rows are written in no particular order, so an older one "
        "could replace a newer one{}",
        table.options.at("connector").value, table.name,
        traits.is_changelog ? "" : ". To append the rows, declare the table without a PRIMARY KEY");
  }
  return identity == WindowIdentity::kWindow ? std::set<int>() : key_columns;
}

}  // namespace lockstep
