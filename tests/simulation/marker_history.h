#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "connectors/completeness_marker.h"
#include "reference/driver/reference_engine.h"

namespace lockstep {

// Records which rows of one sink were visible at each of its markers, and checks the promises of docs/completeness.md.
class MarkerHistory {
 public:
  // Call it as an observer, before `marker` is written.
  void RecordMarker(const CompletenessMarker& marker, const SinkReader& reader);

  // Describes a row that appeared behind a marker. `queries` has the options that select each of the sink's queries,
  // and `final_rows` are the finished job's sorted payloads.
  std::optional<std::string> FindViolation(const LogicalPlan& plan, const JobConnectors& connectors,
                                           const std::vector<ReferenceOptions>& queries,
                                           const std::vector<std::string>& final_rows) const;

 private:
  size_t CountVisibleRows(const std::string& payload, size_t marker_index) const;
  std::optional<std::string> CheckOutputWatermark(const LogicalPlan& plan, const JobConnectors& connectors,
                                                  const std::vector<ReferenceOptions>& queries,
                                                  size_t marker_index) const;
  std::optional<std::string> CheckEventTimes(const LogicalPlan& plan, const JobConnectors& connectors,
                                             const std::vector<ReferenceOptions>& queries,
                                             const std::vector<std::string>& final_rows) const;

  std::vector<MarkerWatermarks> markers_;  // Both watermarks ascend.
  // By payload: for each copy of the row, the index of the first marker at which it was visible.
  std::map<std::string, std::vector<size_t>> first_marker_indexes_;
};

}  // namespace lockstep
