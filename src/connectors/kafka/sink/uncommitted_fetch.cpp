#include "connectors/kafka/sink/uncommitted_fetch.h"

namespace lockstep {

FetchedPartition FetchUncommitted(KafkaClient& client, const TopicMetadata& topic, int32_t partition, int64_t offset) {
  const PartitionLeader& leader = topic.GetLeader(partition);
  const PartitionFetch fetch{topic.id, partition, leader.epoch, offset, -1, kUncommittedFetchSize, topic.name};
  std::vector<FetchedPartition> response =
      client.GetConnection(leader.address).FetchPartitions({&fetch, 1}, /*reads_committed=*/false);
  if (response.empty()) throw TransientError("malformed Kafka response: it lacks {}-{}", topic.name, partition);
  CheckKafkaError(response.front().error, fmt::format("reading offset {} of {}-{}", offset, topic.name, partition));
  return std::move(response.front());
}

}  // namespace lockstep
