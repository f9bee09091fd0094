#pragma once

#include "checkpoint/checkpoint.pb.h"
#include "physical/physical_plan.h"

// An outgoing version (version_switch.h) that has emitted all its windows leaves the plan. The job keeps it as a
// *former version*, so that a replay gives the rows of all versions. One without a plan can no longer be replayed.
namespace lockstep {

// Adds the `saved` job's finished versions that `plan` lacks to `spec`, and takes the plan from those that its tables
// and settings no longer reproduce. `current` is the identity of `plan`.
void UpdateFormerVersions(const proto::Manifest& saved, const PhysicalPlan& plan, const proto::PlanIdentity& current,
                          proto::JobSpec& spec);

// Both treat the manifest's former versions as outgoing ones. So no query's index changes when a version finishes.
PhysicalPlan InsertFormerVersions(const PhysicalPlan& plan, const proto::Manifest& manifest);
proto::Manifest InsertFormerVersions(proto::Manifest manifest);

// `spec` is from such a manifest. Returns nullptr unless its query with `index` is a former version.
const proto::FormerVersion* FindFormerVersion(const proto::JobSpec& spec, int index);

// Returns the least window start from which the versions of the sink can be replayed, or kMinWatermark.
int64_t FindFirstReplayableWindow(const proto::JobSpec& spec, int sink_index);

}  // namespace lockstep
