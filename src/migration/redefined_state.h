#pragma once

#include <string>

#include "plan/logical_plan.h"

// The state of releases up to 0.2.0 that the unchanged query cannot continue.
namespace lockstep {

// Whether the query's state has values that the same plan computed differently then.
bool HasRedefinedState(const LogicalNode& root);

// Returns sentences with the cause and the way forward, to be appended to a message without a final period.
std::string DescribeUpgradeCause(const Query& query);

}  // namespace lockstep
