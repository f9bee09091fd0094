#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "connectors/jdbc/postgres_table.h"

namespace lockstep {

// Writes lines of copy_format.h to a table that the connection's open transaction has locked. Calls block and throw as
// those of PostgresConnection do. Not thread-safe.
class RowWriter {
 public:
  RowWriter(PostgresConnection& connection, const PostgresTable& table, const std::vector<int>& key_columns);

  // Appends the rows or, with key columns, upserts them.
  void WriteRows(std::string_view lines);

  // Like WriteRows, but if the server rejects the rows, it has no effect and returns the server's message.
  std::optional<std::string> TryWriteRows(std::string_view lines);

  // Needs key columns. Returns false, without an effect, if the server rejects a row, as it does one whose key exists.
  bool TryAppendRows(std::string_view lines);

  // Returns a line of `lines`, without its line feed, that the server rejects, or nothing if the cause is
  // no row. It has no effect.
  std::optional<std::string_view> FindRejectedRow(std::string_view lines);

 private:
  bool AcceptsRows(std::string_view lines);
  std::optional<std::string> RunInSavepoint(const std::function<void()>& write, bool keeps_rows);
  void CopyRows(std::string_view table_name, std::string_view lines);

  PostgresConnection& connection_;
  std::string table_name_;
  std::string column_list_;
  std::string insert_statement_;       // From the staging table. Empty if a COPY into the table suffices.
  std::string index_check_statement_;  // Empty without key columns.
  bool accepts_copy_;
};

}  // namespace lockstep
