#pragma once

#include <nlohmann/json_fwd.hpp>

#include <cstdint>
#include <string>
#include <vector>

namespace lockstep {

// Rows that a sink may lack because of a change of its job: those that are due after `after_watermark`, and whose
// window starts, or whose event time lies, before the local time `until_window_start`. Either may be infinite.
struct OutputGap {
  int64_t after_watermark = 0;
  int64_t until_window_start = 0;
};

// As of `checkpoint_id`, every row outside `gaps` that is due at or before `watermark` is visible.
struct CompletenessMarker {
  std::string job_id;
  uint64_t checkpoint_id = 0;
  int64_t watermark = 0;
  std::vector<OutputGap> gaps;
};

// Returns what consumers read. It has 'gaps' only if there are some, with null for an infinite bound.
nlohmann::json EncodeCompletenessMarker(const CompletenessMarker& marker);

}  // namespace lockstep
