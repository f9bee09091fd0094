#pragma once

#include <string>
#include <vector>

#include "connectors/jdbc/jdbc_options.h"

namespace lockstep {

struct PostgresColumn {
  std::string name;  // Quoted for SQL.
  std::string type_text;
  std::string read_expression;  // Its text in a COPY is valid for the declared type.
  bool rounds_values = false;   // It has fewer fraction digits than the declared type.
};

// A table or view, as the server's catalog describes it.
struct PostgresTable {
  std::string schema_name;              // Quoted for SQL.
  std::string qualified_name;           // Likewise.
  std::vector<PostgresColumn> columns;  // One for each declared column.

  // Returns a SELECT statement for the declared columns.
  std::string FormatSelect() const;
};

bool HasPostgresType(const DataType& type);

// Throws JobError if the table or a declared column does not exist, or if a column has another kind of type.
PostgresTable DescribePostgresTable(PostgresConnection& connection, const JdbcOptions& options);

}  // namespace lockstep
