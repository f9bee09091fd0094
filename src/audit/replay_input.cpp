#include "audit/replay_input.h"

#include <algorithm>
#include <array>
#include <tuple>

#include "checkpoint/manifest.h"
#include "checkpoint/position_history.h"
#include "connectors/kafka/source/kafka_partition.h"
#include "connectors/kafka/source/kafka_skips.h"
#include "connectors/lost_input_error.h"
#include "plan/option_reader.h"

namespace lockstep {
namespace {

// The records before a requested start show up to which event time a quiet partition has been omitted.
constexpr std::array<int64_t, 2> kLeadingOffsetCounts = {1024, 2};

bool HasStartOffset(const Source& source, const KafkaPartition& partition) {
  try {
    ReadFirstChunk(source, partition.ToInfo());
    return true;
  } catch (const LostInputError&) {
    return false;
  }
}

// Returns `partition` with a start at or shortly before `offset`, but not before its own.
KafkaPartition MoveStart(const Source& source, const KafkaPartition& partition, int64_t offset) {
  for (const int64_t count : kLeadingOffsetCounts) {
    KafkaPartition moved = partition.WithStartOffset(std::max(partition.start_offset, offset - count));
    if (HasStartOffset(source, moved)) return moved;
  }
  return partition.WithStartOffset(offset);
}

void ApplyStartupOptions(const TableDefinition& table, const Source& source, std::vector<PartitionInfo>& partitions,
                         RecentInput& recent) {
  const std::string mode = OptionReader(table).FindString("scan.startup.mode").value_or("");
  if (mode != "timestamp" && mode != "specific-offsets" && mode != "earliest-offset") return;
  std::map<std::tuple<std::string, TopicId, int32_t>, int64_t> start_offsets;
  for (const PartitionInfo& info : source.ListPartitions({})) {
    const KafkaPartition partition = KafkaPartition::FromInfo(info);
    start_offsets.try_emplace({partition.topic, partition.topic_id, partition.partition}, partition.start_offset);
  }
  for (size_t index = 0; index < partitions.size(); ++index) {
    const KafkaPartition stored = KafkaPartition::FromInfo(partitions[index]);
    const int64_t offset =
        std::min(start_offsets[{stored.topic, stored.topic_id, stored.partition}], stored.stop_offset);
    if (offset <= stored.start_offset) continue;
    const KafkaPartition moved = MoveStart(source, stored, offset);
    if (moved.start_offset == stored.start_offset) continue;
    partitions[index].descriptor = moved.ToInfo().descriptor;
    recent.later_start_offsets[MakePartitionId(table.table_index, static_cast<int>(index))] = moved.start_offset;
  }
}

// Returns the job's positions, by partition index, in the deleted topics and truncated logs from which it has read
// rows.
std::map<int, int64_t> FindDeletedPositions(const proto::Manifest& manifest, const TableDefinition& table,
                                            const Source& source) {
  OptionReader options(table);
  const bool is_kafka_table = options.FindString("connector").value_or("").ends_with("kafka");
  if (!is_kafka_table) return {};
  const KafkaSkips skips(options);
  const std::vector<PartitionInfo> partitions = GetPartitions(manifest, table.table_index);
  std::map<TopicId, bool> is_deleted_by_topic;
  std::map<int, int64_t> positions;
  for (const proto::PartitionProgress& progress : manifest.progress()) {
    if (progress.table_index() != table.table_index || progress.row_count() == 0) continue;
    const PartitionInfo& partition = partitions.at(progress.partition_index());
    const KafkaPartition stored = KafkaPartition::FromInfo(partition);
    const auto [entry, is_new] = is_deleted_by_topic.try_emplace(stored.topic_id);
    if (is_new && options.FindString("scan.skip.deleted-topics"))
      entry->second = !source.FindExistingPartition({partition});
    const std::optional<int64_t> truncation_offset = skips.FindTruncationOffset(stored);
    if (!entry->second && (!truncation_offset || progress.position() <= MakePosition(*truncation_offset))) continue;
    int64_t& position = positions[progress.partition_index()];
    position = std::max(position, progress.position());
  }
  return positions;
}

}  // namespace

TableInput ListStoredInput(const proto::Manifest& manifest, const TableDefinition& table, const Source& source) {
  std::vector<PartitionInfo> partitions = GetPartitions(manifest, table.table_index);
  if (partitions.empty()) return ListTableInput(source);
  CheckDeletedTopics(manifest, table, source, {.partitions = partitions});
  return FindInputEnds(source, std::move(partitions));
}

void CheckDeletedTopics(const proto::Manifest& manifest, const TableDefinition& table, const Source& source,
                        const TableInput& input) {
  for (const auto& [index, position] : FindDeletedPositions(manifest, table, source)) {
    if (input.GetStart(index).position >= std::min(position, input.GetStopPosition(index))) continue;
    throw LostInputError(
        fmt::format(
            "table '{}', Kafka partition {}: its topic was deleted after the job had read it, or its log was truncated",
            table.name, input.partitions.at(index).name),
        "Its records cannot be replayed");
  }
}

std::optional<std::string> FindRemovedStoredInput(const RowCountsByPartition& counts, const TableDefinition& table,
                                                  const Source& source, const TableInput& input, int thread_count) {
  if (!source.GetRetention()) return std::nullopt;
  std::map<int, ReplayedRange> ranges;
  for (int index = 0; index < std::ssize(input.partitions); ++index) {
    const auto found = counts.find(MakePartitionId(table.table_index, index));
    if (found == counts.end()) continue;
    ranges[index] = {found->second, input.GetStart(index).position, input.GetStopPosition(index)};
  }
  return FindRemovedInput(table, source, input.partitions, std::move(ranges), thread_count);
}

void CheckRemovedInput(ObjectStore& store, const StoredJob& job, const LogicalPlan& plan,
                       const JobConnectors& connectors, const ReferenceOptions& options, std::string_view remedy) {
  RowCountsByPartition counts = ReadRowCounts(store, job.record.job_id(), job.manifest, connectors);
  for (const auto& [index, input] : options.inputs) {
    // CheckDeletedTopics and RecentInput::later_start_offsets cover these.
    for (const auto& entry : FindDeletedPositions(job.manifest, *plan.tables[index], *connectors.sources.at(index))) {
      counts.erase(MakePartitionId(index, entry.first));
    }
    const std::optional<std::string> cause =
        FindRemovedStoredInput(counts, *plan.tables[index], *connectors.sources.at(index), input, options.thread_count);
    if (cause) throw JobError("{}. {}", *cause, remedy);
  }
}

RecentInput ListRecentInput(const proto::Manifest& manifest, const LogicalNode& root, const JobConnectors& connectors) {
  RecentInput recent;
  for (const auto& [table_index, table] : ListScannedTables(root)) {
    const Source& source = *connectors.sources.at(table_index);
    std::vector<PartitionInfo> partitions = GetPartitions(manifest, table_index);
    if (partitions.empty() || !source.IsBounded()) partitions = source.ListPartitions(partitions);
    ApplyStartupOptions(*table, source, partitions, recent);
    for (const auto& [index, position] : FindDeletedPositions(manifest, *table, source)) {
      recent.later_start_offsets[MakePartitionId(table_index, index)] = GetOffset(position);
    }
    recent.tables[table_index] = FindInputEnds(source, std::move(partitions));
  }
  return recent;
}

int64_t FindMaxEventTimeBefore(ObjectStore& store, const StoredJob& job, int64_t partition_id, int64_t offset) {
  int64_t max_event_time = kMaxWatermark;
  const auto precedes_offset = [&](proto::Manifest entry) {
    const auto progress = std::ranges::find_if(entry.progress(), [&](const proto::PartitionProgress& candidate) {
      return candidate.is_ordered() &&
             MakePartitionId(candidate.table_index(), candidate.partition_index()) == partition_id;
    });
    if (progress == entry.progress().end() || progress->position() < MakePosition(offset)) return true;
    entry.mutable_progress()->SwapElements(0, static_cast<int>(progress - entry.progress().begin()));
    entry.mutable_progress()->DeleteSubrange(1, entry.progress_size() - 1);
    proto::PartitionProgress& partition = *entry.mutable_progress(0);
    const auto sample = std::ranges::lower_bound(partition.watermark_samples(), MakePosition(offset), {},
                                                 &proto::WatermarkSample::position);
    if (sample != partition.watermark_samples().end() && sample->watermark() < GetMaxWatermark(partition)) {
      partition.clear_max_watermark();
      partition.set_watermark(sample->watermark());
    }
    max_event_time = std::min(
        max_event_time, FindMaxEventTime(entry, entry.spec(), GetTableIndex(partition_id)).value_or(kMinWatermark));
    return false;
  };
  if (precedes_offset(job.manifest)) return max_event_time;
  const std::vector<std::string> keys = ListPositionKeys(store, job.record.job_id(), job.manifest.checkpoint_id());
  std::ignore = std::ranges::partition_point(
      keys, [&](const std::string& key) { return precedes_offset(ReadManifest(store, key)); });
  return max_event_time;
}

}  // namespace lockstep
