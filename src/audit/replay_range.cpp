#include "audit/replay_range.h"

#include <algorithm>

#include "checkpoint/audit_trail.h"
#include "checkpoint/manifest.h"
#include "checkpoint/omitted_windows.h"
#include "checkpoint/position_history.h"
#include "checkpoint/query_records.h"
#include "job_change/former_versions.h"
#include "plan/result_bounds.h"

namespace lockstep {
namespace {

bool PrecedesRange(const proto::Manifest& entry, const proto::Manifest& manifest, const QueryRange& range) {
  return range.min_event_time != kMinWatermark &&
         std::ranges::all_of(manifest.identity().queries(range.query_index).source_indexes(), [&](int table_index) {
           return FindMaxEventTime(entry, entry.spec(), table_index).value_or(kMinWatermark) < range.min_event_time;
         });
}

// An outlier raises no watermark, so one that was read before `entry` can be in a row of the range.
bool FollowsOutlierOfRange(ObjectStore& store, const StoredJob& job, const LogicalPlan& plan,
                           const proto::Manifest& entry, const QueryRange& range) {
  const LogicalNode& root = *plan.queries[range.query_index].root;
  for (const auto& [table_index, table] : ListScannedTables(root)) {
    std::vector<OutlierRange> outliers;
    try {
      outliers = ListOutlierRanges(*table, entry.progress(),
                                   [&](const auto& consume) { ReadAuditTrail(store, job.record, entry, consume); });
    } catch (const PlanError&) {
      continue;  // Their times have expired with the audit trail. At worst, a row is reported as different.
    }
    int64_t max_time = range.max_event_time;
    if (!job.manifest.is_final() && !EmitsRowsAtOnce(root)) {
      max_time =
          std::min(max_time, FindMaxEventTime(job.manifest, job.manifest.spec(), table_index).value_or(kMaxWatermark));
    }
    const auto& tables = entry.identity().tables();
    const auto saved_table = std::ranges::find(tables, table_index, &proto::PlanIdentity::Table::table_index);
    const int64_t delay_ms = saved_table == tables.end() ? 0 : saved_table->max_watermark_delay_ms();
    const auto is_in_range = [&](const OutlierRange& outlier) {
      return outlier.max_watermark >= range.min_event_time - delay_ms && outlier.min_watermark <= max_time;
    };
    if (std::ranges::any_of(outliers, is_in_range)) return true;
  }
  return false;
}

// A change of the job may have renumbered the queries.
bool FollowsRange(const proto::Manifest& entry, const proto::Manifest& manifest, const QueryRange& range) {
  const proto::PlanIdentity& identity = manifest.identity();
  const int index = range.query_index;
  if (const proto::FormerVersion* version = FindFormerVersion(manifest.spec(), index))
    return entry.checkpoint_id() >= version->last_checkpoint_id();
  return range.max_watermark != kMaxWatermark && index < entry.identity().queries_size() &&
         entry.identity().queries(index).SerializeAsString() == identity.queries(index).SerializeAsString() &&
         GetSavedWatermark(entry, index) >= range.max_watermark;
}

}  // namespace

// Watermarks do not decrease, so a binary search reads only a few entries.
ReplayRange FindReplayRange(ObjectStore& store, const StoredJob& job, const LogicalPlan& plan,
                            const std::vector<QueryRange>& queries) {
  const std::vector<std::string> keys = ListPositionKeys(store, job.record, job.manifest.checkpoint_id());
  const auto select_entry = [&](const std::string& key, const auto& is_eligible,
                                std::optional<proto::Manifest>& selected) {
    proto::Manifest entry = ReadManifest(store, key);
    const bool is_selected =
        std::ranges::all_of(queries, [&](const QueryRange& range) { return is_eligible(entry, job.manifest, range); });
    if (is_selected) selected = std::move(entry);
    return is_selected;
  };
  ReplayRange range;
  const auto first_key = std::ranges::partition_point(
      keys, [&](const std::string& key) { return select_entry(key, PrecedesRange, range.start); });
  const auto precedes_outliers = [&](const proto::Manifest& entry, const proto::Manifest& /*manifest*/,
                                     const QueryRange& query) {
    return !FollowsOutlierOfRange(store, job, plan, entry, query);
  };
  const auto select_start = [&](const std::string& key) { return select_entry(key, precedes_outliers, range.start); };
  if (range.start && !select_start(*std::prev(first_key))) {
    range.start.reset();
    std::ignore = std::partition_point(keys.begin(), first_key, select_start);
  }
  std::ignore = std::partition_point(
      first_key, keys.end(), [&](const std::string& key) { return !select_entry(key, FollowsRange, range.stop); });
  return range;
}

}  // namespace lockstep
