#include "audit/replay_range.h"

#include <algorithm>

#include "checkpoint/manifest.h"
#include "checkpoint/position_history.h"

namespace lockstep {
namespace {

bool PrecedesRange(const proto::Manifest& entry, const proto::PlanIdentity& identity, const QueryRange& range) {
  return range.min_event_time != kMinWatermark &&
         std::ranges::all_of(identity.queries(range.query_index).source_indexes(), [&](int table_index) {
           return FindMaxEventTime(entry, entry.spec(), table_index).value_or(kMinWatermark) < range.min_event_time;
         });
}

// A change of the job may have renumbered the queries.
bool FollowsRange(const proto::Manifest& entry, const proto::PlanIdentity& identity, const QueryRange& range) {
  const int index = range.query_index;
  return range.max_watermark != kMaxWatermark && index < entry.identity().queries_size() &&
         entry.identity().queries(index).SerializeAsString() == identity.queries(index).SerializeAsString() &&
         entry.pending(0).query_watermarks(index) >= range.max_watermark;
}

}  // namespace

// Watermarks do not decrease, so a binary search reads only a few entries.
ReplayRange FindReplayRange(ObjectStore& store, const StoredJob& job, const std::vector<QueryRange>& queries) {
  const std::vector<std::string> keys = ListPositionKeys(store, job.record.job_id(), job.manifest.checkpoint_id());
  const auto select_entry = [&](const std::string& key, const auto& is_eligible,
                                std::optional<proto::Manifest>& selected) {
    proto::Manifest entry = ReadManifest(store, key);
    const bool is_selected = std::ranges::all_of(
        queries, [&](const QueryRange& range) { return is_eligible(entry, job.manifest.identity(), range); });
    if (is_selected) selected = std::move(entry);
    return is_selected;
  };
  ReplayRange range;
  const auto first_key = std::ranges::partition_point(
      keys, [&](const std::string& key) { return select_entry(key, PrecedesRange, range.start); });
  std::ignore = std::partition_point(
      first_key, keys.end(), [&](const std::string& key) { return !select_entry(key, FollowsRange, range.stop); });
  return range;
}

}  // namespace lockstep
