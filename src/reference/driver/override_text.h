#pragma once

#include <nlohmann/json_fwd.hpp>

#include <filesystem>
#include <vector>

#include "plan/logical_plan.h"
#include "types/order_key.h"

// Watermark overrides as JSON, in the form that docs/equality.md describes.
namespace lockstep {

nlohmann::json EncodeOverride(const LogicalPlan& plan, const WatermarkOverride& entry);

// Reads one override from each line that is not blank. Throws PlanError that names the line.
std::vector<WatermarkOverride> ReadOverrideFile(const LogicalPlan& plan, const std::filesystem::path& path);

}  // namespace lockstep
