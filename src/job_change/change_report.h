#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace lockstep {

// What a change of a job does to one query.
struct QueryChange {
  std::string sink_name;
  std::string effect;                                // "unchanged", "edited", "added", "replaced" or "removed".
  std::string description;                           // What is kept, discarded and emitted.
  std::optional<int64_t> discarded_state_watermark;  // Up to which a removed or replaced stateful query has emitted.
};

// Empty if the job has not changed or has no checkpoint.
using ChangeReport = std::vector<QueryChange>;

// Returns one line for each query.
inline std::string FormatChangeReport(const ChangeReport& report) {
  std::string text;
  for (const QueryChange& change : report) {
    text += "The query of '" + change.sink_name + "' is " + change.effect + ": " + change.description + ".\n";
  }
  return text;
}

inline std::string FormatDryRunReport(const ChangeReport& report) {
  return (report.empty() ? "No query with saved state would change.\n" : FormatChangeReport(report)) +
         "This was a dry run: nothing was stored or started.\n";
}

}  // namespace lockstep
