#pragma once

#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "connectors/jdbc/postgres_table.h"

// By default, Flink lets the server evaluate the simple conditions on a table without a WATERMARK. A job evaluates them
// on its copy of the table, which serves all present and later queries, so it fails where the results could differ.
namespace lockstep {

// Finds the properties of each column's type and values that affect the server's comparisons. Not thread-safe.
class ComparisonClassifier {
 public:
  // `columns` are the declared columns of `table`.
  ComparisonClassifier(const Schema& columns, const PostgresTable& table);

  // `line` is a row of a COPY of PostgresTable::FormatSelect, and ends with its line feed.
  void AddLine(std::string_view line);

  // Returns one letter for each property, with a comma after each column.
  std::string FormatProperties() const;

 private:
  const Schema columns_;
  std::vector<std::set<char>> properties_;  // By column.
};

// Throws JobError if Flink could send a part of `filters`, which are over the stored row, to the server, and that could
// select other rows. `properties` is a result of FormatProperties, or empty if that is unknown.
void CheckFilters(const JdbcOptions& options, const std::vector<ExpressionPtr>& filters, const std::string& properties);

}  // namespace lockstep
