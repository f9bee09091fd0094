#pragma once

#include "checkpoint/checkpoint.pb.h"
#include "plan/logical_plan.h"

namespace lockstep {

// Release 0.2.0 computed some aggregates in more forms than Flink can choose, and its state has their accumulators.
// Gives those forms to each query of `plan` whose state `saved` has only with them. The query's rows stay the same.
void RestoreEarlierAggregateForms(const proto::PlanIdentity& saved, LogicalPlan& plan);

}  // namespace lockstep
