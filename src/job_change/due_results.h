#pragma once

#include <optional>

#include "checkpoint/checkpoint.pb.h"
#include "job_change/change_report.h"
#include "physical/physical_plan.h"
#include "store/object_store.h"

// A checkpoint does not wait for firing, so it can have published some rows of a window and hold the others as state.
// Nor does it wait for spilled state, whose logged input rows have the columns of the queries that share the operator.
namespace lockstep {

// Returns the greatest watermark of the shards that may hold due results, or std::nullopt if none does.
std::optional<int64_t> FindMaxDueWatermark(const proto::PartIndex& index);

// Whether a stop must take another checkpoint, because a shard may hold due results or has a shared log.
bool NeedsDraining(const proto::PartIndex& index);

// Whether any shard of the checkpoint may have a shared log. Blocks.
bool MayHaveSharedLogs(ObjectStore& store, const proto::Manifest& manifest);

// Follows ApplyJobToManifest, which returned `changes`. Throws PlanError if they discard a query that may have
// published part of a window, or change the queries of an operator with logged rows. A job that `has_failed` is made to
// drain before it consumes input. If it fails again, an option of the sink can consent to the partial window. Blocks.
void ProtectDueResults(ObjectStore& store, const PhysicalPlan& plan, bool has_failed, proto::Manifest& manifest,
                       ChangeReport& changes);

}  // namespace lockstep
