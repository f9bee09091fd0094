#include "connectors/completeness_marker.h"

#include <nlohmann/json.hpp>

#include <algorithm>

namespace lockstep {

bool PublishedMarker::ConflictsWith(const CheckpointHistory& history, const MarkerBaseline& baseline) const {
  if (!origin || history.ContainsCheckpoint(origin->checkpoint)) return false;
  if (watermarks.output_watermark > baseline.repeatable_watermark) return true;
  return baseline.watermark <
         (origin->plan_hash == baseline.plan_hash ? origin->plan_start_watermark : watermarks.output_watermark);
}

int64_t FindWatermarkLimit(const std::vector<OutputGap>& gaps) {
  int64_t limit = kMaxWatermark;
  for (const OutputGap& gap : gaps) {
    if (!gap.is_acknowledged) limit = std::min(limit, gap.after_watermark);
  }
  return limit;
}

nlohmann::json EncodeInitialMarker(const std::string& job_id) {
  return {{"job_id", job_id}, {"checkpoint_id", 0}, {"watermark", kMinWatermark}, {"output_watermark", kMinWatermark}};
}

std::optional<nlohmann::json> EncodeNextMarker(const CompletenessMarker& marker, const PublishedMarker& published) {
  const auto& [previous, origin] = published;
  const MarkerWatermarks next{std::max(previous.watermark, std::min({marker.output_watermark, marker.trailing_row_limit,
                                                                     FindWatermarkLimit(marker.gaps)})),
                              std::max(previous.output_watermark, marker.output_watermark)};
  if (next == previous) return std::nullopt;
  int64_t plan_start_watermark = kMinWatermark;
  if (origin) {
    const bool is_same_plan = origin->plan_hash == marker.baseline.plan_hash;
    plan_start_watermark = is_same_plan ? origin->plan_start_watermark : previous.output_watermark;
  }
  const auto encode_bound = [](int64_t time) {
    return time == kMinWatermark || time == kMaxWatermark ? nlohmann::json() : nlohmann::json(time);
  };
  nlohmann::json object = {{"job_id", marker.job_id},
                           {"checkpoint_id", marker.checkpoint_id},
                           {"branch_id", marker.history.IdentifyCheckpoint(marker.checkpoint_id).branch_id},
                           {"plan_hash", marker.baseline.plan_hash},
                           {"plan_start_watermark", plan_start_watermark},
                           {"watermark", next.watermark},
                           {"output_watermark", next.output_watermark}};
  for (const OutputGap& gap : marker.gaps) {
    object["gaps"].push_back({{"after_watermark", encode_bound(gap.after_watermark)},
                              {"until_window_start", encode_bound(gap.until_window_start)},
                              {"acknowledged", gap.is_acknowledged}});
  }
  return object;
}

PublishedMarker DecodeMarker(const nlohmann::json& object, const std::string& job_id) {
  if (object.at("job_id") != job_id) return {};
  const int64_t watermark = object.at("watermark");
  // Markers of version 0.1.0 lack the output watermark.
  PublishedMarker marker{{watermark, object.value("output_watermark", watermark)}};
  if (object.contains("branch_id")) {
    marker.origin = {{object.at("checkpoint_id"), object.at("branch_id")},
                     object.at("plan_hash"),
                     object.at("plan_start_watermark")};
  }
  return marker;
}

}  // namespace lockstep
