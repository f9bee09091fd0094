#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "connectors/jdbc/postgres_connection.h"
#include "plan/option_reader.h"

namespace lockstep {

// The options that the source and the sink of the 'jdbc' connector share.
struct JdbcOptions {
  PostgresEndpoint endpoint;
  std::string database_url;  // Without its parameters, and so without a password.
  std::string table_name;    // In PostgreSQL's syntax.
  std::string description;   // For messages: that name and the declared one.
  Schema columns;
  std::vector<int> key_columns;      // Of the PRIMARY KEY.
  bool pushes_filters = true;        // Flink lets the server evaluate conditions.
  bool has_untyped_strings = false;  // Flink's string literals get the type of the column that they are compared with.
};

// `role` is "source" or "sink". Throws PlanError. Performs no I/O.
JdbcOptions ReadJdbcOptions(OptionReader& options, std::string_view role,
                            const std::filesystem::path& working_directory);

}  // namespace lockstep
