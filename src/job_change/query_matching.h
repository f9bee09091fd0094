#pragma once

#include <span>

#include "checkpoint/checkpoint.pb.h"
#include "job_change/state_adoption.h"

namespace lockstep {

// Decides which saved query's state each query of `plan` keeps. `current` is the identity of `plan`, and the manifest
// has the saved spec and identity.
StateAdoption MatchSavedQueries(const PhysicalPlan& plan, const proto::PlanIdentity& current,
                                const proto::Manifest& manifest, const ProgressList& saved_progress);

// Whether `plan` resumes an outgoing version that precedes the saved query, which then has emitted nothing.
// `saved_indexes` is a result of MatchSavedQueries.
bool IsCancelledVersion(const LogicalPlan& plan, const proto::Manifest& manifest, std::span<const int> saved_indexes,
                        int saved_index);

// Returns a watermark beyond which the saved query has emitted nothing, apart from the rows that it reads without
// order.
int64_t FindMaxQueryWatermark(const proto::Manifest& manifest, const ProgressList& saved_progress, int saved_index);

}  // namespace lockstep
