#include "connectors/kafka/client/offsets.h"

namespace lockstep {
namespace {

using OffsetMap = std::map<int32_t, int64_t>;

// Reads an array of topics, each with an array of partitions.
void ReadPartitionOffsets(WireReader& response, OffsetMap& offsets, const std::function<int64_t()>& read_offset) {
  response.ReadInt32();  // Throttle time.
  response.ReadStructs([&] {
    response.ReadString();
    response.ReadStructs([&] {
      const int32_t partition = response.ReadInt32();
      offsets[partition] = read_offset();
    });
  });
}

std::vector<int64_t> OrderByPartition(const OffsetMap& offsets, const TopicMetadata& topic) {
  std::vector<int64_t> result;
  for (int32_t partition = 0; partition < std::ssize(topic.leaders); ++partition) {
    const auto offset = offsets.find(partition);
    if (offset == offsets.end()) throw TransientError("the broker gave no offset for {}-{}", topic.name, partition);
    result.push_back(offset->second);
  }
  return result;
}

}  // namespace

std::vector<int64_t> ListOffsets(KafkaClient& client, const TopicMetadata& topic, int64_t timestamp) {
  std::map<BrokerAddress, std::vector<int32_t>> partitions_by_leader;
  for (int32_t partition = 0; partition < std::ssize(topic.leaders); ++partition) {
    partitions_by_leader[topic.GetLeader(partition).address].push_back(partition);
  }
  const std::string operation = fmt::format("listing the offsets of topic '{}'", topic.name);
  OffsetMap offsets;
  for (const auto& [leader, partitions] : partitions_by_leader) {
    WireWriter request;
    request.WriteInt32(/*replica id*/ -1).WriteInt8(/*read uncommitted*/ 0);
    request.WriteLength(1).WriteString(topic.name).WriteLength(partitions.size());
    for (const int32_t partition : partitions) {
      request.WriteInt32(partition).WriteInt32(topic.leaders[partition].epoch).WriteInt64(timestamp).EndStruct();
    }
    client.GetConnection(leader).Call(kListOffsetsApi, request.EndStruct().EndStruct(), [&](WireReader& response) {
      ReadPartitionOffsets(response, offsets, [&] {
        CheckKafkaError(KafkaError{response.ReadInt16()}, operation);
        response.ReadInt64();  // Timestamp.
        const int64_t offset = response.ReadInt64();
        response.ReadInt32();  // Leader epoch.
        return offset;
      });
    });
  }
  return OrderByPartition(offsets, topic);
}

std::vector<int64_t> FetchGroupOffsets(KafkaClient& client, const TopicMetadata& topic, const std::string& group_id,
                                       std::set<std::string>* metadata_values) {
  WireWriter request;
  request.WriteString(group_id).WriteLength(1).WriteString(topic.name).WriteLength(topic.leaders.size());
  for (int32_t partition = 0; partition < std::ssize(topic.leaders); ++partition) request.WriteInt32(partition);
  request.EndStruct().WriteInt8(/*wait for pending commits*/ 1).EndStruct();
  const std::string operation = fmt::format("reading the offsets of consumer group '{}'", group_id);
  OffsetMap offsets;
  BrokerConnection& coordinator = client.GetConnection(client.FindCoordinator(CoordinatorKind::kGroup, group_id));
  coordinator.Call(kOffsetFetchApi, request, [&](WireReader& response) {
    ReadPartitionOffsets(response, offsets, [&] {
      const int64_t offset = response.ReadInt64();
      response.ReadInt32();  // Leader epoch.
      const std::string metadata = response.ReadString();
      if (offset >= 0 && metadata_values != nullptr) metadata_values->insert(metadata);
      CheckKafkaError(KafkaError{response.ReadInt16()}, operation);
      return offset;
    });
    CheckKafkaError(KafkaError{response.ReadInt16()}, operation);
  });
  return OrderByPartition(offsets, topic);
}

void CommitGroupOffsets(KafkaClient& client, const std::string& group_id, const GroupOffsets& offsets,
                        const std::string& metadata) {
  WireWriter request;
  request.WriteString(group_id).WriteInt32(/*generation*/ -1).WriteString(/*member id*/ "");
  request.WriteInt8(/*null instance id*/ 0).WriteLength(offsets.size());
  for (const auto& [topic, partition_offsets] : offsets) {
    request.WriteString(topic).WriteLength(partition_offsets.size());
    for (const auto& [partition, offset] : partition_offsets) {
      request.WriteInt32(partition)
          .WriteInt64(offset)
          .WriteInt32(/*leader epoch*/ -1)
          .WriteString(metadata)
          .EndStruct();
    }
    request.EndStruct();
  }
  BrokerConnection& coordinator = client.GetConnection(client.FindCoordinator(CoordinatorKind::kGroup, group_id));
  coordinator.Call(kOffsetCommitApi, request.EndStruct(), [&](WireReader& response) {
    response.ReadInt32();  // Throttle time.
    response.ReadStructs([&] {
      const std::string topic = response.ReadString();
      response.ReadStructs([&] {
        const int32_t partition = response.ReadInt32();
        const KafkaError error{response.ReadInt16()};
        if (error == KafkaError::kNone) return;
        if (error == KafkaError::kUnknownMemberId) throw JobError("group '{}' has active members", group_id);
        ThrowKafkaError(error, fmt::format("committing the offset of {}-{} to group '{}'", topic, partition, group_id));
      });
    });
  });
}

}  // namespace lockstep
