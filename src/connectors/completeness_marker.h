#pragma once

#include <nlohmann/json_fwd.hpp>

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "connectors/checkpoint_history.h"
#include "connectors/published_unit.h"
#include "types/order_key.h"

namespace lockstep {

// Rows that a sink may lack because of a change of its job: those that are due after `after_watermark`, and whose
// window starts, or whose event time lies, before the local time `until_window_start`. Either may be infinite.
struct OutputGap {
  int64_t after_watermark = 0;
  int64_t until_window_start = 0;
  bool is_acknowledged = false;
};

// What a job has yet to write to a destination when an attempt starts. The default conflicts with no marker.
struct MarkerBaseline {
  uint64_t plan_hash = 0;             // Of all that decides, besides the input, which rows the destination gets.
  int64_t watermark = kMaxWatermark;  // The job's checkpoint has all rows that are due at or before it.
  // The rows that are due after it depend on timing, so they can differ between copies with the same plan.
  int64_t repeatable_watermark = kMaxWatermark;
};

// As of `checkpoint_id`, every row outside `gaps` that is due at or before `output_watermark` is visible.
struct CompletenessMarker {
  std::string job_id;
  uint64_t checkpoint_id = 0;
  int64_t output_watermark = 0;
  std::vector<OutputGap> gaps;
  CheckpointHistory history;  // These three are as in PublisherOptions.
  MarkerBaseline baseline;
  std::function<void()> confirm_ownership = [] {};
  int64_t trailing_row_limit = kMaxWatermark;  // Rows with a later event time may still follow. See MarkerBound.
  std::vector<PublishedUnit> published_units;  // As in PublishedOutput.
};

// The fields of a published marker that never decrease.
struct MarkerWatermarks {
  int64_t watermark = kMinWatermark;  // It passes only acknowledged gaps, and no pending trailing row.
  int64_t output_watermark = kMinWatermark;

  bool operator==(const MarkerWatermarks& other) const = default;
};

// The copy of a job that wrote a marker.
struct MarkerOrigin {
  CheckpointIdentity checkpoint;
  uint64_t plan_hash = 0;
  int64_t plan_start_watermark = kMinWatermark;  // Other plans have raised the marker up to this output watermark.
};

struct PublishedMarker {
  MarkerWatermarks watermarks;
  std::optional<MarkerOrigin> origin;  // Absent before the first marker, and in those of releases up to 0.2.0.

  // Whether a copy of the job outside `history` has declared rows complete that this copy may compute differently. One
  // with the same plan has not until it closes a window, so a savepoint of a running job can be restored until then.
  bool ConflictsWith(const CheckpointHistory& history, const MarkerBaseline& baseline) const;
};

// Returns the start of the first gap that is not acknowledged, or kMaxWatermark.
int64_t FindWatermarkLimit(const std::vector<OutputGap>& gaps);

// Returns a marker that declares no row complete.
nlohmann::json EncodeInitialMarker(const std::string& job_id);

// Returns the JSON object that replaces `published`, or nothing if neither watermark would rise.
std::optional<nlohmann::json> EncodeNextMarker(const CompletenessMarker& marker, const PublishedMarker& published);

// Returns the default value if `object` is the marker of another job than `job_id`.
PublishedMarker DecodeMarker(const nlohmann::json& object, const std::string& job_id);

}  // namespace lockstep
