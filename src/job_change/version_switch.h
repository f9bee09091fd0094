#pragma once

#include <vector>

#include "checkpoint/checkpoint.pb.h"
#include "physical/physical_plan.h"

// A switch replaces a query without a gap (journal/version-switches.md). The replaced query stays in the plan as an
// *outgoing version*, with its id and its state, and emits the windows that start before a switch time (switch_time.h).
// The new version emits the others. Outgoing versions follow the queries of the SQL, by ascending id.
//
// Invariant: outside its gaps, each window start of a sink is in the range of exactly one version.
namespace lockstep {

using OpenWindows = proto::JobSpec::OpenWindows;

// Returns the outgoing versions that `plan` needs to continue the `saved` job. `plan` has the job's table ids and only
// the queries of the SQL. With DEFAULT they are among those that the job has already, and with DISCARD there are none.
std::vector<Query> ListOutgoingVersions(const PhysicalPlan& plan, const proto::Manifest& saved,
                                        OpenWindows open_windows);

// Whether the manifest's query with `index` is an outgoing version that has emitted all its windows.
bool IsFinishedVersion(const proto::Manifest& manifest, int index);
bool HasFinishedVersion(const proto::Manifest& manifest);

}  // namespace lockstep
