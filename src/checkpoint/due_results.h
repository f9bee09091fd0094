#pragma once

#include <optional>

#include "checkpoint/change_report.h"
#include "checkpoint/checkpoint.pb.h"
#include "store/object_store.h"

// A checkpoint does not wait for firing, so it can have published some rows of a window and hold the others as state.
namespace lockstep {

// Returns the greatest watermark of the shards that may hold due results, or std::nullopt if none does.
std::optional<int64_t> FindMaxDueWatermark(const proto::PartIndex& index);

// Follows ApplyJobToManifest, which returned `changes`. Throws PlanError if they discard a query that may have
// published part of a window. A job that `has_failed` is made to emit its due results before it consumes input. If it
// has failed at that too, the window cannot be completed, and `changes` says so instead. Blocks.
void ProtectDueResults(ObjectStore& store, bool has_failed, proto::Manifest& manifest, ChangeReport& changes);

}  // namespace lockstep
