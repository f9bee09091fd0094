#pragma once

#include <string>

#include "plan/logical_plan.h"

namespace lockstep {

// Returns the fingerprint that `query` would have if its sink were named `sink_name`. The two differ if the sink has a
// NOT NULL column, whose error message is a literal in the plan.
std::string ComputeFingerprintWithSinkName(const Query& query, const std::string& sink_name);

}  // namespace lockstep
