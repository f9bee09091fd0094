#pragma once

#include "plan/table_definition.h"

namespace lockstep {

// What other layers must know about a table's connector. None of them tests for a connector's name.
struct ConnectorTraits {
  bool has_location = false;  // Its options name data outside the job, which another table can name too.
  bool upserts_rows = false;  // If the table has a PRIMARY KEY, a written row replaces the earlier one with its key.
  bool is_changelog = false;  // It needs a PRIMARY KEY, and the rows that it reads update and delete earlier ones.
};

// Returns the default value for a missing or unknown connector, which CreateConnectors refuses.
ConnectorTraits GetConnectorTraits(const TableDefinition& table);

}  // namespace lockstep
