#pragma once

#include <future>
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
  size_t max_uncompressed_batch_size = 512 << 10;
};

// An idempotent producer of messages without keys. It has one request in flight for each broker, and meanwhile builds
// the next batches. Its methods block, and throw TransientError after an outage of two minutes. Not thread-safe.
class TopicProducer {
 public:
  // Creates the topic with `partition_count` partitions if it is missing.
  TopicProducer(ProducerOptions options, int partition_count);

  // Calls Flush if the partition's batch or the request is full.
  void Append(int partition_index, int64_t timestamp, std::string_view value);
  // Waits for the previous batches, and starts to send the current ones.
  void Flush();
  void WaitForAcknowledgements();

 private:
  struct Partition {
    RecordBatchBuilder builder;
    int64_t sent_record_count = 0;
    double compression_ratio = 1;  // The last batch's size divided by that before compression.
  };

  const ProducerOptions options_;
  KafkaClient client_;
  TopicMetadata topic_;
  ProducerIdentity identity_;
  std::vector<Partition> partitions_;
  std::string body_;
  double estimated_request_size_ = 0;
  std::future<void> acknowledgements_;  // Last, because its thread uses `client_` and `topic_`.
};

}  // namespace lockstep
