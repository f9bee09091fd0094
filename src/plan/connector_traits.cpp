#include "plan/connector_traits.h"

#include "plan/option_reader.h"

namespace lockstep {

ConnectorTraits GetConnectorTraits(const TableDefinition& table) {
  static const std::map<std::string, ConnectorTraits> kTraits = {
      {"filesystem", {.has_location = true}},
      {"jdbc", {.has_location = true, .upserts_rows = true}},
      {"kafka", {.has_location = true}},
      {"upsert-kafka", {.has_location = true, .upserts_rows = true, .is_changelog = true}}};
  const auto entry = kTraits.find(OptionReader(table).FindString("connector").value_or(""));
  return entry != kTraits.end() ? entry->second : ConnectorTraits{};
}

}  // namespace lockstep
