#include "simulation/marker_history.h"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <set>

#include "connectors/sink_reader.h"
#include "simulation/punctual_results.h"

namespace lockstep {
namespace {

bool HasTimestamp(const Schema& schema) {
  return std::ranges::any_of(schema, [](const Field& field) { return field.type.IsTimestamp(); });
}

}  // namespace

void MarkerHistory::RecordMarker(const CompletenessMarker& marker, const SinkReader& reader) {
  const std::optional<nlohmann::json> object =
      EncodeNextMarker(marker, {markers_.empty() ? MarkerWatermarks() : markers_.back()});
  if (!object) return;
  std::map<std::string, size_t> row_counts;
  reader.ReadCommitted([&](std::string_view payload) { ++row_counts[std::string(payload)]; });
  for (const auto& [payload, row_count] : row_counts) first_marker_indexes_[payload].resize(row_count, markers_.size());
  markers_.push_back(DecodeMarker(*object, marker.job_id).watermarks);
}

size_t MarkerHistory::CountVisibleRows(const std::string& payload, size_t marker_index) const {
  const auto entry = first_marker_indexes_.find(payload);
  if (entry == first_marker_indexes_.end()) return 0;
  return std::ranges::upper_bound(entry->second, marker_index) - entry->second.begin();
}

std::optional<std::string> MarkerHistory::CheckOutputWatermark(const LogicalPlan& plan, const JobConnectors& connectors,
                                                               const std::vector<ReferenceOptions>& queries,
                                                               size_t marker_index) const {
  const int64_t watermark = markers_[marker_index].output_watermark;
  std::map<std::string, size_t> due_counts;
  for (ReferenceOptions options : queries) {
    const int query_index = options.query_indexes.at(0);
    const SinkReader& reader = connectors.sinks.at(plan.queries[query_index].sink->table_index)->GetReader();
    options.complete_watermarks[query_index] = watermark;
    std::vector<std::string> rows;
    const ReferenceResult result =
        RunReference(plan, connectors, options, [&](int /*query_index*/, const std::string& staged_bytes) {
          reader.ReadStaged(staged_bytes, [&](std::string_view payload) { rows.emplace_back(payload); });
        });
    for (size_t index = 0; index < rows.size(); ++index) {
      if (result.queries.at(query_index).is_complete_row.at(index)) ++due_counts[rows[index]];
    }
  }
  for (const auto& [payload, due_count] : due_counts) {
    if (CountVisibleRows(payload, marker_index) >= due_count) continue;
    return fmt::format("{} was due at the output watermark {}, but appeared after its marker", payload, watermark);
  }
  return std::nullopt;
}

std::optional<std::string> MarkerHistory::CheckEventTimes(const LogicalPlan& plan, const JobConnectors& connectors,
                                                          const std::vector<ReferenceOptions>& queries,
                                                          const std::vector<std::string>& final_rows) const {
  std::map<std::string, std::multiset<int64_t>> event_times;  // By payload.
  for (const ReferenceOptions& options : queries) {
    PunctualResults results;
    try {
      results = ComputePunctualResults(plan, connectors, options);
    } catch (const JobError&) {
      return std::nullopt;  // An expression can fail for a result that lacks its late records.
    }
    // Without a time in the payload, a row of a late record can equal an unrelated row.
    if (results.has_omitted_records && !HasTimestamp(plan.queries[options.query_indexes.at(0)].root->schema))
      return std::nullopt;
    for (const TimedPayload& row : results.rows) event_times[row.payload].insert(row.event_time);
  }
  for (const auto& [payload, times] : event_times) {
    if (std::ranges::equal_range(final_rows, payload).size() != times.size()) continue;  // Lateness has changed it.
    for (size_t due_count = 0; const int64_t time : times) {
      const auto marker = std::ranges::lower_bound(markers_, time, {}, &MarkerWatermarks::watermark);
      if (CountVisibleRows(payload, marker - markers_.begin()) >= ++due_count) continue;
      return fmt::format("{} has the event time {}, but appeared after the marker with the watermark {}", payload, time,
                         marker->watermark);
    }
  }
  return std::nullopt;
}

std::optional<std::string> MarkerHistory::FindViolation(const LogicalPlan& plan, const JobConnectors& connectors,
                                                        const std::vector<ReferenceOptions>& queries,
                                                        const std::vector<std::string>& final_rows) const {
  if (markers_.empty() || markers_.back().watermark != kMaxWatermark)
    return "no marker has reached the end of the input";
  // Each check of an output watermark runs the reference.
  for (const size_t marker_index : std::set{markers_.size() / 4, markers_.size() / 2, markers_.size() * 3 / 4}) {
    if (std::optional<std::string> violation = CheckOutputWatermark(plan, connectors, queries, marker_index))
      return violation;
  }
  return CheckEventTimes(plan, connectors, queries, final_rows);
}

}  // namespace lockstep
