#include "connectors/completeness_marker.h"

#include <nlohmann/json.hpp>

#include <algorithm>

namespace lockstep {

int64_t FindWatermarkLimit(const std::vector<OutputGap>& gaps) {
  int64_t limit = kMaxWatermark;
  for (const OutputGap& gap : gaps) {
    if (!gap.is_acknowledged) limit = std::min(limit, gap.after_watermark);
  }
  return limit;
}

std::optional<nlohmann::json> EncodeNextMarker(const CompletenessMarker& marker, const MarkerWatermarks& published) {
  const MarkerWatermarks next{
      std::max(published.watermark, std::min(marker.output_watermark, FindWatermarkLimit(marker.gaps))),
      std::max(published.output_watermark, marker.output_watermark)};
  if (next == published) return std::nullopt;
  const auto encode_bound = [](int64_t time) {
    return time == kMinWatermark || time == kMaxWatermark ? nlohmann::json() : nlohmann::json(time);
  };
  nlohmann::json object = {{"job_id", marker.job_id},
                           {"checkpoint_id", marker.checkpoint_id},
                           {"watermark", next.watermark},
                           {"output_watermark", next.output_watermark}};
  for (const OutputGap& gap : marker.gaps) {
    object["gaps"].push_back({{"after_watermark", encode_bound(gap.after_watermark)},
                              {"until_window_start", encode_bound(gap.until_window_start)},
                              {"acknowledged", gap.is_acknowledged}});
  }
  return object;
}

MarkerWatermarks DecodeMarkerWatermarks(const nlohmann::json& object, const std::string& job_id) {
  if (object.at("job_id") != job_id) return {};
  const int64_t watermark = object.at("watermark");
  return {watermark, object.value("output_watermark", watermark)};  // Markers of version 0.1.0 lack the second.
}

}  // namespace lockstep
