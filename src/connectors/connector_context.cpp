#include "connectors/connector_context.h"

namespace lockstep {
namespace {

int64_t GetDefaultIdleTimeoutMs(const std::map<std::string, TableOption>& settings) {
  const auto setting = settings.find("table.exec.source.idle-timeout");
  if (setting == settings.end()) return 0;
  const std::optional<int64_t> timeout_ms = ParseDurationMs(setting->second.value);
  if (!timeout_ms) {
    throw PlanError(setting->second.location, "'{}' must be a duration such as '5 s', but is '{}'", setting->first,
                    setting->second.value);
  }
  return *timeout_ms;
}

}  // namespace

WatermarkOptions ReadWatermarkOptions(const ConnectorContext& context) {
  OptionReader& options = context.options;
  WatermarkOptions result;
  result.idle_timeout_ms =
      options.GetDurationMs("scan.watermark.idle-timeout", GetDefaultIdleTimeoutMs(context.settings));
  result.outlier_threshold_ms = options.GetDurationMs("scan.watermark.outlier-threshold", result.outlier_threshold_ms);
  // The canonical order emits a watermark after every record and keeps all partitions aligned.
  options.GetChoice("scan.watermark.emit.strategy", {"on-periodic", "on-event"});
  options.FindString("scan.watermark.alignment.group");
  options.GetDurationMs("scan.watermark.alignment.max-drift", 0);
  options.GetDurationMs("scan.watermark.alignment.update-interval", 0);
  return result;
}

}  // namespace lockstep
