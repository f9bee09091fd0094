#pragma once

#include "checkpoint/checkpoint.pb.h"
#include "plan/logical_plan.h"

namespace lockstep {

// Throws PlanError if a query of `plan` has a refusal and is not, unchanged, one of `saved`. Logs the others' refusals.
void EnforceRefusalsOfChangedQueries(const LogicalPlan& plan, const proto::PlanIdentity& current,
                                     const proto::PlanIdentity& saved);

}  // namespace lockstep
