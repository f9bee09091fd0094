#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "connectors/kafka/client/kafka_client.h"
#include "connectors/kafka/protocol/record_batch.h"

namespace lockstep {

struct ProducerOptions {
  // `properties` have the names of the Java client. Throws PlanError for an unknown or invalid one.
  ProducerOptions(std::string topic_name, const std::map<std::string, std::string>& properties);

  std::string topic_name;
  std::shared_ptr<ConnectionContext> connection_context;
  KafkaCodec codec = KafkaCodec::kNone;
  int64_t linger_ms = 20;  // For the caller: the time between two calls of Flush.
};

// An idempotent producer of messages without keys, which has one request in flight. Its methods block, and throw
// TransientError after an outage of two minutes. Not thread-safe.
class TopicProducer {
 public:
  // Creates the topic with `partition_count` partitions if it is missing.
  TopicProducer(ProducerOptions options, int partition_count);

  // Calls Flush if the partition's batch is full.
  void Append(int partition_index, int64_t timestamp, std::string_view value);
  void Flush();

 private:
  struct Partition {
    RecordBatchBuilder builder;
    int64_t sent_record_count = 0;
  };

  const ProducerOptions options_;
  KafkaClient client_;
  TopicMetadata topic_;
  ProducerIdentity identity_;
  std::vector<Partition> partitions_;
  std::string body_;
};

}  // namespace lockstep
