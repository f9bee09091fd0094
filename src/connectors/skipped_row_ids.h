#pragma once

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <set>
#include <string>

#include "plan/option_reader.h"

namespace lockstep {

// Returns the ids that the option 'sink.skip.rows' lists. Throws PlanError.
inline std::set<std::string> ReadSkippedRowIds(OptionReader& options) {
  constexpr size_t kIdLength = 32;
  const std::string text = options.FindString("sink.skip.rows").value_or("");
  std::set<std::string> row_ids;
  for (const absl::string_view field : absl::StrSplit(text, ';', absl::SkipWhitespace())) {
    const std::string row_id(absl::StripAsciiWhitespace(field));
    if (row_id.size() != kIdLength || row_id.find_first_not_of("0123456789abcdef") != std::string::npos) {
      options.RefuseOption("sink.skip.rows", "expected row ids of 32 hexadecimal digits, separated by ';'");
    }
    row_ids.insert(row_id);
  }
  return row_ids;
}

}  // namespace lockstep
