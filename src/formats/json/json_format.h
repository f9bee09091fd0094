#pragma once

#include "formats/format.h"

namespace lockstep {

// The options of Flink's 'json' format.
struct JsonOptions {
  bool reads_files = false;
  enum class NullKeyMode { kFail, kDrop, kLiteral };

  bool fails_on_missing_field = false;
  bool ignores_parse_errors = false;
  bool uses_iso_8601 = false;
  bool encodes_plain_decimals = false;
  bool omits_null_fields = false;
  NullKeyMode null_key_mode = NullKeyMode::kFail;
  std::string null_key_literal = "null";
};

// As CreateFormat.
std::shared_ptr<const Format> CreateJsonFormat(const std::string& option_prefix, const Schema& schema,
                                               OptionReader& options);

}  // namespace lockstep
