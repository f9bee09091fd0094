#pragma once

#include <optional>
#include <string>
#include <vector>

#include "checkpoint/checkpoint.pb.h"
#include "physical/physical_plan.h"

// A source's start, such as 'latest-offset', is resolved once: no change of the job's queries resolves it again.
namespace lockstep {

// Whether the manifest's checkpoint, if any, was taken without the source.
bool IsUnread(const proto::Manifest& manifest, int table_index);

// False if both specs have the source, with startup options that can resolve differently.
bool HasSameStartOptions(const proto::JobSpec& left, const proto::JobSpec& right, int table_index);

// Precedes a change. Adds to the manifest's `first_listings` those of the sources that its checkpoint has not read.
void SaveFirstListings(const PhysicalPlan& plan, proto::Manifest& manifest);

// Follows a change. Gives each source that the checkpoint has not read the first listing with its startup options. One
// that would start at offsets that the job itself has committed starts where the job did instead.
// Blocks, and throws PlanError if those records have expired.
void AssignSourceStarts(const PhysicalPlan& plan, proto::Manifest& manifest);

// Returns the partitions that a change to `plan` gives a source that the `checkpoint` has not read. Blocks, and throws
// PlanError.
std::vector<PartitionInfo> ListSourceStart(const PhysicalPlan& plan, const proto::Manifest& checkpoint,
                                           int table_index);

// Returns the reason why one of `partitions` cannot be read from its start, if there is one. Blocks.
std::optional<std::string> FindUnreadableStart(const Source& source, const std::vector<PartitionInfo>& partitions);

}  // namespace lockstep
