#include <absl/strings/match.h>

#include "plan/connector_traits.h"
#include "plan/option_reader.h"
#include "sql/refusals/refusal_rules.h"

namespace lockstep {

// Flink's Kafka source counts the key fields twice when it locates the metadata of the value's format.
Refusals FindLostFormatMetadata(const Relation& query) {
  for (const RelationPtr& input : query.inputs) {
    if (Refusals refusals = FindLostFormatMetadata(*input); !refusals.empty()) return refusals;
  }
  const auto* scan = std::get_if<ScanRelation>(&query.operation);
  if (scan == nullptr || !GetConnectorTraits(*scan->table).has_change_events) return {};
  const TableDefinition& table = *scan->table;
  OptionReader options(table);
  const auto column = std::ranges::find_if(
      table.metadata_columns, [](const MetadataColumn& metadata) { return metadata.key.starts_with("value."); });
  if (column == table.metadata_columns.end() || !options.FindString("key.format") ||
      absl::EqualsIgnoreCase(options.FindString("value.fields-include").value_or(""), "EXCEPT_KEY")) {
    return {};
  }
  return {{table.options.at("key.format").location,
           fmt::format("with 'key.format' and 'debezium-json', Flink reads the metadata column '{}' of table '{}' as "
                       "NULL; set 'value.fields-include' = 'EXCEPT_KEY', or remove 'key.format' and 'key.fields'",
                       column->name, table.name)}};
}

}  // namespace lockstep
