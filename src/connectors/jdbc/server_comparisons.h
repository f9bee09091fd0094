#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "connectors/jdbc/postgres_table.h"

// By default, Flink lets the server evaluate the simple conditions on a table without a WATERMARK. A job evaluates them
// on its copy of the table, which serves all present and later queries, so it fails where the results could differ.
namespace lockstep {

// Returns the characters that say how the server compares each column's values. The connection's transaction
// must have locked `table`. `scan_condition` selects the rows. Blocks.
std::string ClassifyComparisons(PostgresConnection& connection, const JdbcOptions& options, const PostgresTable& table,
                                const std::string& scan_condition);

// Adds to `comparisons`, a result of ClassifyComparisons, which columns of the copy's `line` have a line terminator.
void RecordLineTerminators(std::string_view line, std::string& comparisons);

// Throws JobError unless each of `filters`, which are over the stored row, is known to stay in Flink or to select the
// same rows on the server. `comparisons` is a result of ClassifyComparisons, or empty if that is unknown.
void CheckFilters(const JdbcOptions& options, const std::vector<ExpressionPtr>& filters,
                  const std::string& comparisons);

}  // namespace lockstep
