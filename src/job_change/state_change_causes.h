#pragma once

#include <map>
#include <string>

#include "checkpoint/checkpoint.pb.h"
#include "plan/logical_plan.h"

namespace lockstep {

// The state of a query can change although its text has not. Returns, by sink name, such possible causes with their
// remedies, for the queries of `plan` whose state differs from that of the job in `saved`. Each text starts with ". ".
std::map<std::string, std::string> ListStateChangeCauses(const LogicalPlan& plan, const proto::Manifest& saved);

}  // namespace lockstep
