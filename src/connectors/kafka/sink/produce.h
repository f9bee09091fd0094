#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "connectors/kafka/client/kafka_client.h"

namespace lockstep {

struct OutgoingBatch {
  TopicMetadata* topic = nullptr;  // Its leaders are refreshed after a failure.
  int32_t partition = 0;
  std::string bytes;
  int64_t base_offset = -1;     // Set once every in-sync replica has the batch.
  int64_t append_time_ms = -1;  // Set with it if the topic uses LogAppendTime.
  int send_count = 0;
};

// A broker refuses a batch for the size, the timestamp or the key of a record.
class RejectedBatchError : public JobError {
 public:
  using JobError::JobError;
};

class RejectedTimestampError : public RejectedBatchError {
 public:
  using RejectedBatchError::RejectedBatchError;
};

// Fetches the leaders of `topic` again. Throws JobError if it was deleted or recreated.
void RefreshTopic(KafkaClient& client, TopicMetadata& topic);

// Writes at most one batch to each partition, with one request for each leader, and retries for a while. A broker
// discards the repetition of a batch that has a producer id. `transactional_id` is empty outside a transaction.
// It returns once a quota's throttle time has passed, during which the broker would not read the next request.
void ProduceBatches(KafkaClient& client, const std::string& transactional_id, std::vector<OutgoingBatch>& batches);

int64_t GetKafkaTimestampNow();

}  // namespace lockstep
