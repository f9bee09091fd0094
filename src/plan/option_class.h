#pragma once

#include <array>
#include <optional>
#include <string_view>

// What a change of each table option and setting means for a job that has a checkpoint (docs/changing-jobs.md).
namespace lockstep {

enum class OptionClass {
  kHarmless,  // May change at any restart, and differ between nodes. Every secret is in this class.
  kResult,    // Changes later rows, and keeps all state. Needs --allow-changes.
  kFixed,     // The checkpoint's positions or the sink's exactly-once protocol depend on it.
  kLocation,  // Says which data the table is: with another value it is another table.
};

// The options that decide where the records of a file start, and so which offsets they have.
inline constexpr std::array kRecordBoundaryKeys = {"csv.allow-comments", "csv.disable-quote-character",
                                                   "csv.escape-character", "csv.field-delimiter",
                                                   "csv.quote-character"};

struct TableRoles {
  bool is_source = false;
  bool is_sink = false;
};

// Both return std::nullopt for a key that is not classified.
std::optional<OptionClass> ClassifyTableOption(std::string_view key, TableRoles roles);
std::optional<OptionClass> ClassifySetting(std::string_view key);

}  // namespace lockstep
