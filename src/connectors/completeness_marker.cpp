#include "connectors/completeness_marker.h"

#include <nlohmann/json.hpp>

#include "types/order_key.h"

namespace lockstep {

nlohmann::json EncodeCompletenessMarker(const CompletenessMarker& marker) {
  const auto encode_bound = [](int64_t time) {
    return time == kMinWatermark || time == kMaxWatermark ? nlohmann::json() : nlohmann::json(time);
  };
  nlohmann::json object = {
      {"job_id", marker.job_id}, {"checkpoint_id", marker.checkpoint_id}, {"watermark", marker.watermark}};
  for (const OutputGap& gap : marker.gaps) {
    object["gaps"].push_back({{"after_watermark", encode_bound(gap.after_watermark)},
                              {"until_window_start", encode_bound(gap.until_window_start)}});
  }
  return object;
}

}  // namespace lockstep
