#pragma once

#include <vector>

#include "checkpoint/checkpoint.pb.h"
#include "physical/physical_plan.h"

namespace lockstep {

// Returns the zones other than `zone` that the saved job may have had, if their offset at `time` is that of `zone`.
std::vector<TimeZone> ListEarlierZones(const proto::PlanIdentity& saved, const TimeZone& zone, int64_t time);

bool HaveSameOffsets(const TimeZone& zone, const TimeZone& other_zone, int64_t first_time, int64_t last_time);

// No state fingerprint covers the time zone of an event time or of a metadata column, and a table's watermarks outlive
// its queries. Throws PlanError if the zone of `plan`, whose identity is `current`, shifts such values against those
// in the manifest's checkpoint, or replaces a query whose state it may be able to keep.
// `saved_indexes` are those of StateAdoption.
void CheckSourceTimesAreKept(const PhysicalPlan& plan, const proto::PlanIdentity& current,
                             const std::vector<int>& saved_indexes, const proto::Manifest& manifest);

}  // namespace lockstep
