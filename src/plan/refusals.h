#pragma once

#include <string>

#include "plan/logical_plan.h"

namespace lockstep {

// Throws the first of Query::refusals, if any, as a PlanError. For a new or edited query.
void EnforceRefusals(const Query& query);

// Returns one line for each distinct refusal among the queries of `plan`, which are stored ones, or an empty string.
std::string DescribeRefusals(const LogicalPlan& plan);

}  // namespace lockstep
