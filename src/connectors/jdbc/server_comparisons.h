#pragma once

#include <string>
#include <vector>

#include "connectors/jdbc/postgres_table.h"

// By default, Flink lets the server evaluate the simple conditions on a table without a WATERMARK. A job evaluates them
// on its copy of the table, which serves all present and later queries, so it fails where the results could differ.
namespace lockstep {

// Returns one character for each column, which says how the server compares its values. The connection's transaction
// must have locked `table`. `scan_condition` selects the rows. Blocks.
std::string ClassifyComparisons(PostgresConnection& connection, const JdbcOptions& options, const PostgresTable& table,
                                const std::string& scan_condition);

// Throws JobError if Flink would send one of `filters`, which are over the stored row, to the server, and that could
// select other rows. `comparisons` is a result of ClassifyComparisons, or empty if that is unknown.
void CheckFilters(const JdbcOptions& options, const std::vector<ExpressionPtr>& filters,
                  const std::string& comparisons);

}  // namespace lockstep
