#include "connectors/kafka/sink/compacted_outcome.h"

#include <algorithm>

#include "connectors/kafka/client/offsets.h"
#include "connectors/kafka/sink/committed_reader.h"
#include "connectors/kafka/sink/staged_messages.h"

namespace lockstep {
namespace {

struct KeyState {
  bool is_tombstone = false;  // Of the key's last message in the range.
  bool has_earlier_record = false;
  bool has_later_record = false;
};

struct RangeKeys {
  int64_t first_offset = 0;
  // Retention has deleted the range's first offsets, so only its last message is known to have been compacted.
  bool is_start_deleted = false;
  std::map<std::string, KeyState, std::less<>> keys;

  void AddMessage(const StagedMessage& message) {
    if (is_start_deleted) keys.clear();
    // Compaction removes every record without a key.
    if (message.GetKey().data() == nullptr) return;
    keys[std::string(message.GetKey())].is_tombstone = message.GetValue().data() == nullptr;
  }

  void AddLogRecords(const KafkaChunk& chunk) {
    for (size_t index = 0; index < chunk.records.size(); ++index) {
      const auto entry = keys.find(chunk.details[index].key);
      if (entry == keys.end()) continue;
      KeyState& state = entry->second;
      (chunk.records[index].offset < first_offset ? state.has_earlier_record : state.has_later_record) = true;
    }
  }

  bool ContradictsCommit() const {
    return std::ranges::any_of(keys, [](const auto& entry) {
      const KeyState& state = entry.second;
      return state.has_earlier_record || (!state.is_tombstone && !state.has_later_record);
    });
  }
};

// `keys_by_partition` has an entry for each partition of interest.
void AddWrittenMessages(const KafkaSinkOptions& options, const TransactionRecord& transaction, const OutputUnit& unit,
                        std::map<int32_t, RangeKeys>& keys_by_partition) {
  const SinkShardState& start = transaction.start;
  for (PublishProgress position = start.progress; position < transaction.end;
       position = {position.checkpoint_id, position.segment_count + 1}) {
    const std::string segment = unit.segment_loaders.at(position.segment_count)();
    for (ByteReader reader(std::string_view(segment).substr(position.byte_count));
         !reader.remaining().empty() && position < transaction.end;
         position.byte_count = segment.size() - reader.remaining().size()) {
      const StagedMessage message = ReadUnitMessage(unit, reader);
      const int32_t partition = start.assignment.ChoosePartition(message, position);
      const auto committed = start.partition_progress.find(partition);
      if (committed != start.partition_progress.end() && position < committed->second) continue;
      const auto entry = keys_by_partition.find(partition);
      if (entry != keys_by_partition.end() && !options.validator->IsSkipped(message)) entry->second.AddMessage(message);
    }
  }
}

}  // namespace

std::set<int32_t> FindAbortedPartitions(const KafkaSinkOptions& options, SinkCommitLog& commit_log,
                                        const TransactionRecord& transaction, std::span<const WrittenRange> ranges,
                                        const OutputUnit& unit) {
  TopicMetadata& topic = commit_log.output_topic();
  const std::vector<int64_t> start_offsets = ListOffsets(commit_log.client(), topic, kEarliestTimestamp);
  std::map<int32_t, RangeKeys> keys_by_partition;
  std::vector<KafkaPartition> partitions;
  for (const WrittenRange& range : ranges) {
    const int64_t start_offset = start_offsets.at(range.partition);
    if (range.last_offset < start_offset) continue;
    keys_by_partition[range.partition] = {range.first_offset, range.first_offset < start_offset};
    partitions.push_back({topic.name, topic.id, range.partition, start_offset, start_offset});
  }
  AddWrittenMessages(options, transaction, unit, keys_by_partition);
  // During the first read, compaction can replace a record by one beyond its stop offset.
  for (int read_index = 0; read_index < 2; ++read_index) {
    const std::vector<int64_t> end_offsets = ListOffsets(commit_log.client(), topic, kLatestTimestamp);
    for (KafkaPartition& partition : partitions) {
      partition.start_offset = std::exchange(partition.stop_offset, end_offsets.at(partition.partition));
    }
    ReadCommittedMessages(options, partitions, [&](const KafkaChunk& chunk) {
      keys_by_partition.at(chunk.partition->partition).AddLogRecords(chunk);
    });
  }
  std::set<int32_t> aborted_partitions;
  for (const auto& [partition, keys] : keys_by_partition) {
    if (keys.ContradictsCommit()) aborted_partitions.insert(partition);
  }
  return aborted_partitions;
}

}  // namespace lockstep
