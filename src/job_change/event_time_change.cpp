#include "job_change/event_time_change.h"

#include <map>

#include "common/error.h"
#include "plan/result_bounds.h"

namespace lockstep {
namespace {

// Returns the index of a partition in which no row has raised the watermark since `bound` was recorded.
std::optional<int> FindUnboundedPartition(const proto::EventTimeBound& bound, const ProgressList& progress_list) {
  std::multimap<int, const proto::PartitionProgress*> positions;  // By partition index; one for each scan mode.
  for (const proto::PartitionProgress& position : bound.retimed_positions())
    positions.emplace(position.partition_index(), &position);
  for (const proto::PartitionProgress& progress : progress_list) {
    if (progress.table_index() != bound.table_index() || !progress.is_ordered()) continue;
    for (auto [entry, end] = positions.equal_range(progress.partition_index()); entry != end;) {
      const bool has_advanced = progress.row_count() - progress.outlier_count() > entry->second->row_count() &&
                                progress.watermark() > entry->second->watermark();
      entry = has_advanced ? positions.erase(entry) : std::next(entry);
    }
  }
  return positions.empty() ? std::nullopt : std::optional(positions.begin()->first);
}

}  // namespace

void RecordRetimedPositions(const ProgressList& progress_list, proto::EventTimeBound& bound) {
  for (const proto::PartitionProgress& progress : progress_list) {
    if (progress.table_index() != bound.table_index() || !progress.is_ordered() || progress.row_count() == 0) continue;
    proto::PartitionProgress& position = *bound.add_retimed_positions();
    position.set_partition_index(progress.partition_index());
    position.set_row_count(progress.row_count() - progress.outlier_count());
    position.set_watermark(progress.watermark());
  }
}

int64_t BoundRetimedRows(const Query& query, const proto::PlanIdentity::Table& table, const ProgressList& progress_list,
                         const proto::JobSpec& spec, int64_t max_event_time) {
  if (FindFirstCompleteWindowStart(*query.root, {{table.table_index(), max_event_time}}) == kMinWatermark)
    return max_event_time;
  bool has_retimed_rows = false;
  for (const proto::EventTimeBound& bound : spec.event_time_bounds()) {
    if (bound.table_index() != table.table_index() || bound.retimed_positions().empty()) continue;
    has_retimed_rows = true;
    if (const std::optional<int> partition_index = FindUnboundedPartition(bound, progress_list)) {
      throw PlanError(query.location,
                      "any window of this query could be partial, because the event time of table '{0}' may have "
                      "changed since the last record that raised the watermark of its partition {1}. Change the table "
                      "first, and add or replace the query once every partition has had such a record; or give the "
                      "query a new sink and a new table, such as with CREATE TABLE ... LIKE {0}",
                      table.name(), *partition_index);
    }
  }
  return has_retimed_rows ? max_event_time + table.max_watermark_delay_ms() : max_event_time;
}

}  // namespace lockstep
