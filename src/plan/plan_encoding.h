#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "plan/logical_plan.h"

// The binary form of a logical plan, with the members that plan/stored_fields.h lists.
namespace lockstep {

// Raise it when a stored member changes its meaning. An appended member needs no new version.
inline constexpr uint64_t kPlanVersion = 1;

std::string EncodePlan(const LogicalPlan& plan);

// Runs no part of the SQL compiler. Throws JobError for malformed bytes, and PlanError for a plan that needs a later
// release or a time zone that this machine lacks.
LogicalPlan DecodePlan(std::string_view bytes);

}  // namespace lockstep
