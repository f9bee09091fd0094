#pragma once

#include <nlohmann/json_fwd.hpp>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "types/order_key.h"

namespace lockstep {

// Rows that a sink may lack because of a change of its job: those that are due after `after_watermark`, and whose
// window starts, or whose event time lies, before the local time `until_window_start`. Either may be infinite.
struct OutputGap {
  int64_t after_watermark = 0;
  int64_t until_window_start = 0;
  bool is_acknowledged = false;
};

// As of `checkpoint_id`, every row outside `gaps` that is due at or before `output_watermark` is visible.
struct CompletenessMarker {
  std::string job_id;
  uint64_t checkpoint_id = 0;
  int64_t output_watermark = 0;
  std::vector<OutputGap> gaps;
};

// The fields of a published marker that never decrease.
struct MarkerWatermarks {
  int64_t watermark = kMinWatermark;  // It passes only acknowledged gaps.
  int64_t output_watermark = kMinWatermark;

  bool operator==(const MarkerWatermarks& other) const = default;
};

// Returns the start of the first gap that is not acknowledged, or kMaxWatermark.
int64_t FindWatermarkLimit(const std::vector<OutputGap>& gaps);

// Returns the JSON object that replaces a marker with the watermarks `published`, or nothing if neither would rise.
std::optional<nlohmann::json> EncodeNextMarker(const CompletenessMarker& marker, const MarkerWatermarks& published);

// Returns the initial watermarks if `object` is the marker of another job than `job_id`.
MarkerWatermarks DecodeMarkerWatermarks(const nlohmann::json& object, const std::string& job_id);

}  // namespace lockstep
