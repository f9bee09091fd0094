#pragma once

#include <string>

#include "cluster/control.pb.h"
#include "physical/physical_plan.h"

// Each node derives the physical plan from the stored logical one, and frames refer to its steps by index. Two releases
// that derive different ones would misread each other's rows, so they must not share an attempt.
namespace lockstep {

// Does nothing if all members of `view` have the same release.
void SetDataflowHash(const PhysicalPlan& plan, const proto::View& view, proto::StartAttempt& start);

// Throws JobError if `start` has the hash of another plan.
void CheckDataflowHash(const PhysicalPlan& plan, const proto::StartAttempt& start, const std::string& node_address);

}  // namespace lockstep
