#pragma once

#include <map>
#include <string>

#include "plan/logical_plan.h"

namespace lockstep {

// For the job's time zone and each one that a function names: a fingerprint of the offsets that this machine's time
// zone database has for it from 1970 to 2100. By zone name.
std::map<std::string, std::string> ComputeTimeZoneFingerprints(const LogicalPlan& plan);

}  // namespace lockstep
