#include "checkpoint/due_results.h"

#include <algorithm>

#include "checkpoint/manifest.h"
#include "common/error.h"

namespace lockstep {

std::optional<int64_t> FindMaxDueWatermark(const proto::PartIndex& index) {
  std::optional<int64_t> watermark;
  for (const proto::Shard& shard : index.shards()) {
    if (shard.has_due_work() && !shard.is_spilled_and_not_due() && shard.watermark() > watermark) {
      watermark = shard.watermark();
    }
  }
  return watermark;
}

void ProtectDueResults(ObjectStore& store, bool has_failed, proto::Manifest& manifest, ChangeReport& changes) {
  if (!has_failed && changes.empty()) return;
  std::optional<int64_t> due_watermark;
  for (const proto::PartReference& part : manifest.parts()) {
    due_watermark = std::max(due_watermark, FindMaxDueWatermark(ReadPartIndex(store, part)));
  }
  if (!due_watermark) return;
  for (QueryChange& change : changes) {
    // A query's watermark stays below the fire time of each result that it has not emitted.
    if (change.discarded_state_watermark.value_or(kMaxWatermark) >= *due_watermark) continue;
    if (!has_failed || !manifest.pauses_input()) {
      throw PlanError(
          "the query of '{}' cannot be {}, because it was emitting windows at checkpoint {}, and they would remain "
          "incomplete; resume the job with that query and stop it first",
          change.sink_name, change.effect, manifest.checkpoint_id());
    }
    change.description += "; the windows that the job failed to emit remain incomplete";
  }
  if (has_failed) manifest.set_pauses_input(true);
}

}  // namespace lockstep
