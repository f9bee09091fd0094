#pragma once

#include "checkpoint/checkpoint.pb.h"
#include "physical/physical_plan.h"

// A query over a deduplication, OVER aggregate or join cannot join a running job. It can still replace a failed query
// whose such operators it keeps, because only its window aggregates then start anew.
namespace lockstep {

// Whether the manifest's checkpoint has all states of the query with `index`, except those of window aggregates, if it
// takes the start of the saved query with `saved_index`.
bool KeepsHistory(const PhysicalPlan& plan, int index, const proto::Manifest& manifest, int saved_index);

// Returns `root` with a union for each of those operators, as an argument for FindFirstCompleteWindowStart.
LogicalNodePtr RemoveHistory(const LogicalNodePtr& root);

}  // namespace lockstep
