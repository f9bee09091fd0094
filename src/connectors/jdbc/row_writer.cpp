#include "connectors/jdbc/row_writer.h"

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "connectors/line_staging.h"

namespace lockstep {
namespace {

constexpr const char* kStagingTable = "pg_temp._lockstep_rows";

}  // namespace

RowWriter::RowWriter(PostgresConnection& connection, const PostgresTable& table, const std::vector<int>& key_columns)
    : connection_(connection), table_name_(table.qualified_name), accepts_copy_(table.hooks.AcceptsCopy()) {
  std::vector<std::string> names;
  std::vector<std::string> key_names;
  std::vector<std::string> assignments;
  for (int index = 0; index < std::ssize(table.columns); ++index) {
    const std::string& name = names.emplace_back(table.columns[index].name);
    if (std::ranges::count(key_columns, index) != 0) {
      key_names.push_back(name);
    } else {
      assignments.push_back(fmt::format("{0} = EXCLUDED.{0}", name));
    }
  }
  column_list_ = fmt::format("{}", fmt::join(names, ", "));
  if (key_names.empty()) {
    if (accepts_copy_) return;
    if (!table.hooks.has_rules) {
      insert_statement_ = fmt::format("INSERT INTO {0} ({1}) SELECT {1} FROM {2} ORDER BY _lockstep_row_number",
                                      table_name_, column_list_, kStagingTable);
      return;
    }
    // The server applies a rule once to a whole statement, and each of Flink's statements has one row.
    const std::string loop = fmt::format(
        "#variable_conflict use_column\n"
        "DECLARE _lockstep_tid tid; BEGIN FOR _lockstep_tid IN SELECT ctid FROM {2} ORDER BY _lockstep_row_number LOOP "
        "INSERT INTO {0} ({1}) SELECT {1} FROM {2} WHERE ctid = _lockstep_tid; END LOOP; END",
        table_name_, column_list_, kStagingTable);
    insert_statement_ = fmt::format("DO E'{}'", absl::StrReplaceAll(loop, {{"'", "''"}, {"\\", "\\\\"}}));
    return;
  }
  index_check_statement_ = fmt::format("EXPLAIN INSERT INTO {} DEFAULT VALUES ON CONFLICT ({}) DO NOTHING", table_name_,
                                       fmt::join(key_names, ", "));
  // One statement must not update a row twice, so it takes the last row of each key.
  insert_statement_ = fmt::format(
      "INSERT INTO {0} ({1}) SELECT DISTINCT ON ({2}) {1} FROM {3} ORDER BY {2}, _lockstep_row_number DESC "
      "ON CONFLICT ({2}) DO {4} {5}",
      table_name_, column_list_, fmt::join(key_names, ", "), kStagingTable,
      assignments.empty() ? "NOTHING" : "UPDATE SET", fmt::join(assignments, ", "));
}

void RowWriter::WriteRows(std::string_view lines) {
  if (insert_statement_.empty()) return CopyRows(table_name_, lines);
  connection_.ExecuteStatement(fmt::format("CREATE TEMPORARY TABLE {} AS SELECT {} FROM {} WITH NO DATA", kStagingTable,
                                           column_list_, table_name_));
  connection_.ExecuteStatement(fmt::format(
      "ALTER TABLE {} ADD _lockstep_row_number bigint GENERATED ALWAYS AS IDENTITY (CACHE 100000)", kStagingTable));
  CopyRows(kStagingTable, lines);
  connection_.ExecuteStatement(insert_statement_);
  connection_.ExecuteStatement(fmt::format("DROP TABLE {}", kStagingTable));
}

std::optional<std::string> RowWriter::TryWriteRows(std::string_view lines) {
  return RunInSavepoint([&] { WriteRows(lines); }, /*keeps_rows=*/true);
}

bool RowWriter::TryAppendRows(std::string_view lines) {
  if (!accepts_copy_) return false;
  // COPY equals an upsert only with a unique index on the key. This fails without one.
  connection_.ExecuteStatement(index_check_statement_);
  return !RunInSavepoint([&] { CopyRows(table_name_, lines); }, /*keeps_rows=*/true);
}

std::optional<std::string_view> RowWriter::FindRejectedRow(std::string_view lines) {
  if (!AcceptsRows("")) return std::nullopt;
  std::vector<std::string_view> rows;
  ForEachStagedLine(lines, [&](std::string_view line) { rows.push_back(line); });
  const auto rejected = std::ranges::partition_point(rows, [&](std::string_view row) {
    return AcceptsRows(lines.substr(0, row.data() - lines.data() + row.size() + 1));
  });
  return rejected == rows.end() ? std::nullopt : std::optional(*rejected);
}

bool RowWriter::AcceptsRows(std::string_view lines) {
  return !RunInSavepoint([&] { WriteRows(lines); }, /*keeps_rows=*/false);
}

std::optional<std::string> RowWriter::RunInSavepoint(const std::function<void()>& write, bool keeps_rows) {
  std::optional<std::string> rejection;
  connection_.ExecuteStatement("SAVEPOINT before_rows");
  try {
    write();
  } catch (const StatementLimitError&) {
    throw;
  } catch (const JobError& error) {
    rejection = error.what();
  }
  if (rejection || !keeps_rows) connection_.ExecuteStatement("ROLLBACK TO before_rows");
  connection_.ExecuteStatement("RELEASE before_rows");
  return rejection;
}

void RowWriter::CopyRows(std::string_view table_name, std::string_view lines) {
  connection_.CopyIn(fmt::format("COPY {} ({}) FROM STDIN", table_name, column_list_), lines);
}

}  // namespace lockstep
