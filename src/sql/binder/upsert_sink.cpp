#include "sql/binder/upsert_sink.h"

#include <algorithm>

#include "plan/connector_traits.h"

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

}  // namespace lockstep
