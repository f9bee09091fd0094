#pragma once

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <set>
#include <string>
#include <string_view>

#include "plan/option_reader.h"

namespace lockstep {

// Starts an id that stands for all rows with one primary key.
inline constexpr std::string_view kKeyIdPrefix = "key_";

// Returns the ids that the option 'sink.skip.rows' lists. Throws PlanError.
inline std::set<std::string> ReadSkippedRowIds(OptionReader& options, bool accepts_key_ids = false) {
  constexpr size_t kHashLength = 32;
  const std::string text = options.FindString("sink.skip.rows").value_or("");
  std::set<std::string> row_ids;
  for (const absl::string_view field : absl::StrSplit(text, ';', absl::SkipWhitespace())) {
    const std::string row_id(absl::StripAsciiWhitespace(field));
    const std::string hash =
        row_id.substr(accepts_key_ids && row_id.starts_with(kKeyIdPrefix) ? kKeyIdPrefix.size() : 0);
    if (hash.size() != kHashLength || hash.find_first_not_of("0123456789abcdef") != std::string::npos) {
      options.RefuseOption("sink.skip.rows", "expected row ids of 32 hexadecimal digits, separated by ';'");
    }
    row_ids.insert(row_id);
  }
  return row_ids;
}

// Whether `sink` skips single rows, and so can write some rows of a key and leave out its last one. Throws PlanError.
inline bool ListsSkippedRows(const TableDefinition& sink) {
  OptionReader options(sink);
  return std::ranges::any_of(ReadSkippedRowIds(options, /*accepts_key_ids=*/true),
                             [](const std::string& id) { return !id.starts_with(kKeyIdPrefix); });
}

}  // namespace lockstep
