#include "connectors/kafka/sink/transaction_record.h"

#include <nlohmann/json.hpp>

#include "connectors/kafka/sink/message_partitioner.h"

namespace lockstep {
namespace {

// The rotation of partitions continues in the next segment as if each had this size. Stored records depend on it.
constexpr uint64_t kNominalSegmentSize = 4 << 20;

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PartitionAssignment, partition_count, first_partition, is_fixed, sticky_size)

int32_t PartitionAssignment::ChoosePartition(const StagedMessage& message, PublishProgress position) const {
  if (message.partition_key) return static_cast<int32_t>(*message.partition_key % partition_count);
  if (is_fixed) return first_partition;
  if (const std::optional<uint32_t> hash = HashMessageKey(message.GetKey()))
    return static_cast<int32_t>(*hash) % partition_count;
  const uint64_t rotation_count =
      position.segment_count * (kNominalSegmentSize / sticky_size + 1) + position.byte_count / sticky_size;
  return static_cast<int32_t>((first_partition + rotation_count) % partition_count);
}

void SinkShardState::AdvanceProgress(PublishProgress position) {
  progress = position;
  std::erase_if(partition_progress, [&](const auto& entry) { return entry.second <= position; });
}

nlohmann::json EncodeTransactionRecord(const TransactionRecord& record) {
  nlohmann::json ranges = nlohmann::json::array();
  for (const WrittenRange& range : record.ranges) {
    ranges.push_back({range.partition, range.first_offset, range.last_offset, range.record_count});
  }
  nlohmann::json partition_starts = nlohmann::json::array();
  for (const auto& [partition, position] : record.start.partition_progress) {
    partition_starts.push_back({partition, position.segment_count, position.byte_count});
  }
  return {{"checkpoint_id", record.end.checkpoint_id},
          {"segment_count", record.end.segment_count},
          {"byte_count", record.end.byte_count},
          {"branch_id", record.branch_id},
          {"start", {record.start.progress.segment_count, record.start.progress.byte_count}},
          {"partition_starts", std::move(partition_starts)},
          {"assignment", record.start.assignment},
          {"ranges", std::move(ranges)},
          {"producer", {record.producer.id, record.producer.epoch}},
          {"takeover_offset", record.takeover_offset},
          {"generation", record.generation}};
}

std::optional<TransactionRecord> DecodeTransactionRecord(const nlohmann::json& object) {
  if (!object.contains("takeover_offset")) return std::nullopt;
  TransactionRecord record{.end = DecodeProgress(object),
                           .branch_id = object.at("branch_id"),
                           .producer = {object.at("producer").at(0), object.at("producer").at(1)},
                           .takeover_offset = object.at("takeover_offset"),
                           .generation = object.value("generation", uint64_t{0})};
  const uint64_t checkpoint_id = record.end.checkpoint_id;
  record.start.progress = {checkpoint_id, object.at("start").at(0), object.at("start").at(1)};
  record.start.assignment = object.at("assignment");
  for (const nlohmann::json& entry : object.at("partition_starts")) {
    record.start.partition_progress[entry.at(0)] = {checkpoint_id, entry.at(1), entry.at(2)};
  }
  for (const nlohmann::json& range : object.at("ranges")) {
    record.ranges.push_back({range.at(0), range.at(1), range.at(2), range.at(3)});
  }
  return record;
}

PublishProgress DecodeProgress(const nlohmann::json& object) {
  return {object.at("checkpoint_id"), object.at("segment_count"), object.value("byte_count", uint64_t{0})};
}

}  // namespace lockstep
