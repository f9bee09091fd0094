#include "reference/driver/override_text.h"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <fstream>

namespace lockstep {
namespace {

int64_t GetInteger(const nlohmann::json& object, const char* name, int64_t minimum, int64_t maximum) {
  const nlohmann::json value = object.value(name, nlohmann::json());
  if (!value.is_number_integer() || value < minimum || value > maximum) {
    throw PlanError("'{}' is {}; expected an integer from {} to {}", name, value.dump(), minimum, maximum);
  }
  return value;
}

WatermarkOverride DecodeOverride(const LogicalPlan& plan, nlohmann::json object) {
  const std::string kind = object.value("kind", "advance");
  if (kind != "advance" && kind != "outlier") throw PlanError("'kind' is '{}'; expected 'advance' or 'outlier'", kind);
  const std::string table_name = object.at("table");
  const auto table = std::ranges::find(plan.tables, table_name, &TableDefinition::name);
  if (table == plan.tables.end()) throw PlanError("the job has no table `{}`", table_name);
  object.emplace("row", 0);
  return {
      .kind = kind == "advance" ? WatermarkOverride::Kind::kAdvance : WatermarkOverride::Kind::kOutlier,
      .partition_id =
          MakePartitionId((*table)->table_index, GetInteger(object, "partition", 0, (1 << kPartitionIndexBits) - 1)),
      .position = MakePosition(GetInteger(object, "offset", 0, kMaxOffset),
                               GetInteger(object, "row", 0, kMaxRowsPerRecord - 1)),
      .watermark = GetInteger(object, "watermark", kMinWatermark, kMaxWatermark),
  };
}

}  // namespace

nlohmann::json EncodeOverride(const LogicalPlan& plan, const WatermarkOverride& entry) {
  return {{"kind", entry.kind == WatermarkOverride::Kind::kAdvance ? "advance" : "outlier"},
          {"table", plan.tables[GetTableIndex(entry.partition_id)]->name},
          {"partition", GetPartitionIndex(entry.partition_id)},
          {"offset", GetOffset(entry.position)},
          {"row", entry.position % kMaxRowsPerRecord},
          {"watermark", entry.watermark}};
}

std::vector<WatermarkOverride> ReadOverrideFile(const LogicalPlan& plan, const std::filesystem::path& path) {
  std::ifstream file(path);
  if (!file) throw PlanError("cannot read the override file '{}'", path.string());
  std::vector<WatermarkOverride> overrides;
  int line_number = 1;
  for (std::string line; std::getline(file, line); ++line_number) {
    if (line.find_first_not_of(" \t\r") == std::string::npos) continue;
    try {
      overrides.push_back(DecodeOverride(plan, nlohmann::json::parse(line)));
    } catch (const std::exception& error) {
      throw PlanError("{}:{}: {}", path.string(), line_number, error.what());
    }
  }
  return overrides;
}

}  // namespace lockstep
