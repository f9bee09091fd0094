#include "replay/unread_input.h"

#include <algorithm>
#include <set>

#include "connectors/log_partition.h"
#include "connectors/source_retention.h"
#include "plan/lookback.h"
#include "reference/driver/table_reader.h"
#include "replay/range_scan.h"

namespace lockstep {
namespace {

// The records at these offsets before a partition's end give its watermark there.
constexpr int64_t kWatermarkOffsetCount = 1024;

struct SearchResult {
  std::optional<std::string> unread_record;
  std::optional<std::string> lagging_partition;  // An uninterrupted job would still wait for its watermark.
  bool has_later_record = false;
};

// `max_event_time` is the greatest that the earlier job needed.
void SearchTable(const TableDefinition& table, const Source& source, const UnreadTable& unread, int64_t max_event_time,
                 SearchResult& result) {
  const std::vector<PartitionInfo>& partitions = unread.partitions;
  const std::vector<OffsetRange> retained_ranges = source.GetRetention()->ListRetainedRanges(partitions);
  std::vector<int64_t> unread_offsets;
  std::map<int, OffsetRange> ranges;
  for (int index = 0; index < std::ssize(partitions); ++index) {
    unread_offsets.push_back(GetLogRange(partitions[index]).start_offset);
    ranges[index] = {std::max(unread_offsets.back() - kWatermarkOffsetCount, retained_ranges[index].begin),
                     retained_ranges[index].end};
  }
  TableReader reader(table, source, {});
  std::set<std::string> passed_partition_names;
  ScanOffsetRanges(source, partitions, ranges, /*thread_count=*/1, [&](const RecordChunk& chunk) {
    const SampledRows decoded = reader.DecodeChunk(chunk);
    for (size_t index = 0; index < decoded.entries.size(); ++index) {
      const std::optional<int64_t> event_time = reader.ComputeEventTime(decoded.rows.GetRow(index));
      if (!event_time) continue;
      const int64_t offset = GetOffset(decoded.entries[index].position);
      if (*event_time > max_event_time) {
        result.has_later_record = true;
      } else if (offset >= unread_offsets[chunk.partition_index]) {
        result.unread_record =
            fmt::format("table '{}', partition {} has the unread record at offset {}, whose event time can affect them",
                        table.name, partitions[chunk.partition_index].name, offset);
        return false;
      }
      if (*event_time - unread.watermark_delay_ms >= max_event_time) {
        passed_partition_names.insert(partitions[chunk.partition_index].name);
        return false;
      }
    }
    return true;
  });
  if (source.GetWatermarkOptions().idle_timeout_ms != 0) return;
  // This omits the logs before a truncation, which get no further record.
  for (const PartitionInfo& partition : source.GetOffsets()->AdvancePartitions(partitions, unread_offsets)) {
    if (passed_partition_names.contains(partition.name)) continue;
    result.lagging_partition = fmt::format(
        "the watermark of table '{}', partition {} has not passed the boundary yet, so they can still get records. If "
        "that partition is quiet, give the table a 'scan.watermark.idle-timeout'",
        table.name, partition.name);
    return;
  }
}

}  // namespace

std::optional<std::string> FindUnreadInput(const LogicalPlan& plan, const JobConnectors& connectors,
                                           const std::vector<UnreadTable>& tables) {
  SearchResult result;
  for (const UnreadTable& unread : tables) {
    const TableDefinition& table = *plan.tables[unread.table_index];
    SearchTable(table, *connectors.sources.at(unread.table_index), unread,
                ComputeBoundaryWatermark(table, plan.window_end_bounds.after) + unread.lookahead_ms, result);
    if (result.unread_record) return result.unread_record;
  }
  if (result.has_later_record || tables.empty()) return result.lagging_partition;
  return "no record has passed the boundary yet, so they can still get records";
}

}  // namespace lockstep
