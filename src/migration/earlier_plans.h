#pragma once

#include "checkpoint/checkpoint.pb.h"
#include "plan/logical_plan.h"

namespace lockstep {

// Gives each query of `plan` whose state `saved` lacks the plan of an earlier release,
// if `saved` has the state of that. Release 0.2.0 computed some aggregates in more forms than Flink can choose, with
// the same rows. Releases up to 0.4.0 kept the constant conditions on a window bound, which the query's refusals name.
void RestoreEarlierPlans(const proto::JobSpec& spec, const proto::PlanIdentity& saved, LogicalPlan& plan);

}  // namespace lockstep
