#include "connectors/connector_context.h"

namespace lockstep {
namespace {

int64_t GetDurationSetting(const ConnectorContext& context, const std::string& key, int64_t default_ms) {
  const auto setting = context.settings.find(key);
  return setting == context.settings.end() ? default_ms : ParseDurationMs(setting->second.value).value();
}

}  // namespace

WatermarkOptions ReadWatermarkOptions(const ConnectorContext& context, ScanOrder default_order) {
  OptionReader& options = context.options;
  WatermarkOptions result{.order = default_order};
  if (options.FindString("scan.order")) {
    if (options.GetChoice("scan.order", {"append", "watermark"}) == "append") {
      result.order = ScanOrder::kAppend;
    } else if (default_order != ScanOrder::kInherited) {
      result.order = ScanOrder::kWatermark;
    }
  }
  // CollectSettings has validated the settings.
  result.tick_interval_ms = GetDurationSetting(context, "pipeline.auto-watermark-interval", result.tick_interval_ms);
  if (const auto setting = context.settings.find("lockstep.step-offsets"); setting != context.settings.end()) {
    result.step_offset_count = std::stoll(setting->second.value);
  }
  result.idle_timeout_ms = options.GetDurationMs("scan.watermark.idle-timeout",
                                                 GetDurationSetting(context, "table.exec.source.idle-timeout", 0));
  result.producer_retry_timeout_ms =
      options.GetDurationMs("scan.watermark.producer-retry-timeout", result.producer_retry_timeout_ms);
  result.outlier_threshold_ms = options.GetDurationMs("scan.watermark.outlier-threshold", result.outlier_threshold_ms);
  result.max_watermark_lead_ms = options.GetDurationMs("scan.watermark.max-lead", result.max_watermark_lead_ms);
  result.max_append_delay_ms = options.GetDurationMs("scan.order.max-append-delay", result.max_append_delay_ms);
  result.passes_idle_partitions = options.GetChoice("scan.order.idle-partitions", {"wait", "pass"}) == "pass";
  result.fails_on_ambiguous_backlog = options.GetChoice("scan.order.ambiguous-backlog", {"warn", "fail"}) == "fail";
  // The canonical order fixes when watermarks are emitted and how partitions are aligned.
  options.GetChoice("scan.watermark.emit.strategy", {"on-periodic", "on-event"});
  options.FindString("scan.watermark.alignment.group");
  options.GetDurationMs("scan.watermark.alignment.max-drift", 0);
  options.GetDurationMs("scan.watermark.alignment.update-interval", 0);
  return result;
}

}  // namespace lockstep
