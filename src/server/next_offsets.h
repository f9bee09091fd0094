#pragma once

#include <nlohmann/json.hpp>

#include "checkpoint/checkpoint.pb.h"
#include "physical/physical_plan.h"

namespace lockstep {

// Returns the `next_offsets` of the job document (docs/http-api.md) for a job that has drained at `manifest`.
nlohmann::json FormatNextOffsets(const PhysicalPlan& plan, const proto::Manifest& manifest);

}  // namespace lockstep
