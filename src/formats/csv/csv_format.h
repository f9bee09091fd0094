#pragma once

#include <optional>

#include "formats/format.h"

namespace lockstep {

// The options of Flink's 'csv' format. Its characters are ASCII.
struct CsvOptions {
  bool reads_files = false;
  char delimiter = ',';
  char element_delimiter = ';';
  std::optional<char> quote = '"';
  std::optional<char> escape;
  std::optional<std::string> null_literal;
  bool allows_comments = false;
  bool ignores_parse_errors = false;
  bool encodes_plain_decimals = false;
};

// As CreateFormat.
std::shared_ptr<const Format> CreateCsvFormat(const std::string& option_prefix, const Schema& schema,
                                              OptionReader& options);

}  // namespace lockstep
