#pragma once

#include "checkpoint/checkpoint.pb.h"
#include "plan/logical_plan.h"

// A query with Query::refusals runs only if the job has it stored, unchanged, and sets kKeepRefusedQueriesKey.
namespace lockstep {

// Throws PlanError for any other one of `plan`, and logs the refusals of those. `current` is the identity of `plan`.
// A job that `has_ended` computes no further row, and so needs no setting.
void EnforceQueryRefusals(const LogicalPlan& plan, const proto::PlanIdentity& current, const proto::PlanIdentity& saved,
                          bool has_ended = false);

// Likewise for a cluster's job that this release takes over without an admission.
void EnforceRefusalsOfUncheckedJob(const proto::Manifest& manifest);

}  // namespace lockstep
