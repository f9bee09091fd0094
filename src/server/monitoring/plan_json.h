#pragma once

#include <nlohmann/json.hpp>

#include "physical/physical_plan.h"

namespace lockstep {

// The document of GET /api/v1/jobs/NAME/plan. Like `explain`, it contains no table options.
nlohmann::json FormatPlanGraph(const PhysicalPlan& plan);

}  // namespace lockstep
