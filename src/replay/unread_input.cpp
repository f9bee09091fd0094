#include "replay/unread_input.h"

#include <absl/time/clock.h>

#include <algorithm>
#include <bitset>

#include "connectors/log_partition.h"
#include "connectors/source_retention.h"
#include "plan/lookback.h"
#include "reference/driver/table_reader.h"
#include "replay/range_scan.h"

namespace lockstep {
namespace {

// The records at these offsets before a partition's end give its watermark there.
constexpr int64_t kWatermarkOffsetCount = 1024;
constexpr int kOutlierLookaheadRowCount = 16384;
constexpr int kOutlierWindowRowCount = 16;
constexpr size_t kRefutingRowCount = 8;  // Of those.

struct SearchResult {
  std::optional<std::string> unread_record;
  std::optional<std::string> lagging_partition;  // An uninterrupted job would still wait for its watermark.
  bool has_later_record = false;
};

// Follows the rows of one partition until its watermark has certainly passed a time. A row that may be a timestamp
// outlier (docs/equality.md) proves nothing.
class PassageTracker {
 public:
  PassageTracker(const WatermarkOptions& options, int64_t max_event_time)
      : options_(options), max_event_time_(max_event_time) {}

  // Returns false if the row is too far ahead to raise a watermark. `clock` is its Kafka timestamp, up to the present.
  bool AddRow(int64_t event_time, std::optional<int64_t> watermark, int64_t clock) {
    clock_ = std::max(clock_, clock);
    const std::optional<int64_t> previous_time = previous_time_;
    const int64_t max_lead_ms = options_.max_watermark_lead_ms;
    const bool is_ignored =
        max_lead_ms > 0 && event_time - max_lead_ms > std::max(clock_, previous_time.value_or(clock_));
    if (!is_ignored || !previous_time) previous_time_ = event_time;
    if (is_ignored) return false;
    if (confirming_row_count_) CompareWithJump(event_time);
    if (event_time <= max_event_time_ && !IsJumpSupported()) confirming_row_count_.reset();
    if (confirming_row_count_) {
      --*confirming_row_count_;
    } else if (watermark >= max_event_time_) {
      const bool may_be_refuted = options_.order != ScanOrder::kAppend && options_.outlier_threshold_ms > 0 &&
                                  event_time - options_.outlier_threshold_ms > previous_time;
      confirming_row_count_ = may_be_refuted ? kOutlierLookaheadRowCount : 0;
      jump_ = {.watermark = *watermark};
    }
    return true;
  }

  bool HasPassed() const { return confirming_row_count_.has_value(); }
  bool IsDecided() const { return confirming_row_count_ == 0; }

  // Whether the rows so far show that the passing row is no outlier, so that a straggler after it is late.
  bool IsJumpSupported() const {
    return HasPassed() && !jump_.is_refuted && jump_.supporting_row_count >= kOutlierWindowRowCount;
  }
  // Then the partition's next rows may yet refute the jump.
  bool EndsBehindJump() const { return !IsDecided() && jump_.are_rows_behind[0]; }
  // If too few rows follow the jump: the event time that the other partitions must reach to confirm it.
  std::optional<int64_t> GetConfirmingTime() const {
    if (!HasPassed() || IsDecided() || jump_.row_count >= kOutlierWindowRowCount) return std::nullopt;
    return jump_.watermark - options_.outlier_threshold_ms;
  }

 private:
  // The passing row, and the rows after it.
  struct Jump {
    int64_t watermark = 0;
    std::bitset<kOutlierWindowRowCount> are_rows_behind;  // Bit 0 is the last row.
    int row_count = 0;
    int supporting_row_count = 0;
    bool is_refuted = false;
  };

  void CompareWithJump(int64_t event_time) {
    const bool is_behind =
        event_time <= max_event_time_ || event_time < jump_.watermark - options_.outlier_threshold_ms;
    jump_.are_rows_behind <<= 1;
    jump_.are_rows_behind[0] = is_behind;
    ++jump_.row_count;
    if (!is_behind) ++jump_.supporting_row_count;
    if (jump_.is_refuted || jump_.are_rows_behind.count() < kRefutingRowCount) return;
    jump_.is_refuted = true;
    confirming_row_count_ = kOutlierLookaheadRowCount;  // A later row has passed instead, and may be a jump too.
  }

  const WatermarkOptions options_;
  const int64_t max_event_time_;
  int64_t clock_ = kNoAppendTimestamp;
  std::optional<int64_t> previous_time_;
  std::optional<int> confirming_row_count_;  // After a passing row: how many more rows can still refute it.
  Jump jump_;
};

// Returns by partition name the greatest event time at the last offsets of `ranges`.
std::map<std::string, int64_t> ReadLatestEventTimes(TableReader& reader, const Source& source,
                                                    const std::vector<PartitionInfo>& partitions,
                                                    std::map<int, OffsetRange> ranges) {
  for (auto& [index, range] : ranges) range.begin = std::max(range.begin, range.end - kWatermarkOffsetCount);
  std::map<std::string, int64_t> event_times;
  ScanOffsetRanges(source, partitions, ranges, /*thread_count=*/1, [&](const RecordChunk& chunk) {
    const SampledRows decoded = reader.DecodeChunk(chunk);
    for (size_t index = 0; index < decoded.entries.size(); ++index) {
      const std::optional<int64_t> event_time = reader.ComputeEventTime(decoded.rows.GetRow(index));
      if (!event_time) continue;
      int64_t& latest_time = event_times.try_emplace(partitions[chunk.partition_index].name, *event_time).first->second;
      latest_time = std::max(latest_time, *event_time);
    }
    return true;
  });
  return event_times;
}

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
  TableDefinition timed_table = table;
  if (!unread.watermark_delay_ms) timed_table.watermark = unread.watermark;
  TableReader reader(timed_table, source, {});
  const int64_t wall_time_ms = absl::ToUnixMillis(absl::Now());
  std::map<std::string, PassageTracker> trackers;  // By partition name.
  for (const PartitionInfo& partition : partitions)
    trackers.try_emplace(partition.name, source.GetWatermarkOptions(), max_event_time);
  std::map<std::string, std::string> stragglers;  // By partition name: a description of its first unread one.
  ScanOffsetRanges(source, partitions, ranges, /*thread_count=*/1, [&](const RecordChunk& chunk) {
    const std::string& partition_name = partitions[chunk.partition_index].name;
    PassageTracker& tracker = trackers.at(partition_name);
    const SampledRows decoded = reader.DecodeChunk(chunk);
    for (size_t index = 0; index < decoded.entries.size(); ++index) {
      const Row row = decoded.rows.GetRow(index);
      const std::optional<int64_t> event_time = reader.ComputeEventTime(row);
      if (!event_time) continue;
      const int64_t offset = GetOffset(decoded.entries[index].position);
      const auto record = std::ranges::lower_bound(chunk.records, offset, {}, &Record::offset);
      const bool is_counted = tracker.AddRow(
          *event_time,
          unread.watermark_delay_ms ? *event_time - *unread.watermark_delay_ms : reader.ComputeWatermark(row),
          chunk.append_timestamps.empty()
              ? wall_time_ms
              : std::min(wall_time_ms, chunk.append_timestamps.at(record - chunk.records.begin())));
      if (*event_time > max_event_time) {
        result.has_later_record |= is_counted;
      } else if (offset >= unread_offsets[chunk.partition_index]) {
        stragglers.try_emplace(
            partition_name,
            fmt::format("table '{}', partition {} has the unread record at offset {}, whose event time can affect them",
                        table.name, partition_name, offset));
      }
      if (stragglers.contains(partition_name) && !tracker.IsJumpSupported()) return false;
      if (tracker.IsDecided()) return false;
    }
    return true;
  });
  for (const auto& [partition_name, description] : stragglers) {
    const PassageTracker& tracker = trackers.at(partition_name);
    if (tracker.IsJumpSupported() && !tracker.EndsBehindJump()) continue;
    result.unread_record = description;
    return;
  }
  if (source.GetWatermarkOptions().idle_timeout_ms != 0) return;
  // This omits the logs before a truncation, which get no further record.
  const std::vector<PartitionInfo> open_partitions = source.GetOffsets()->AdvancePartitions(partitions, unread_offsets);
  std::optional<std::map<std::string, int64_t>> latest_times;
  const auto is_jump_confirmed = [&](const PartitionInfo& partition) {
    const std::optional<int64_t> confirming_time = trackers.at(partition.name).GetConfirmingTime();
    if (!confirming_time || open_partitions.size() == 1) return true;
    if (!latest_times) latest_times = ReadLatestEventTimes(reader, source, partitions, ranges);
    return std::ranges::all_of(open_partitions, [&](const PartitionInfo& other) {
      const auto latest_time = latest_times->find(other.name);
      // One that has not passed is reported itself.
      return !trackers.at(other.name).HasPassed() || latest_time == latest_times->end() ||
             latest_time->second >= *confirming_time;
    });
  };
  for (const PartitionInfo& partition : open_partitions) {
    if (trackers.at(partition.name).HasPassed() && is_jump_confirmed(partition)) continue;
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
