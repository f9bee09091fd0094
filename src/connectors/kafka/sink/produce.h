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
  int64_t base_offset = -1;  // Set once every in-sync replica has the batch.
};

// A broker refuses a batch for the size, the timestamp or the key of a record.
class RejectedBatchError : public JobError {
 public:
  using JobError::JobError;
};

// Fetches the leaders of `topic` again. Throws JobError if it was deleted or recreated.
void RefreshTopic(KafkaClient& client, TopicMetadata& topic);

// Writes at most one batch to each partition, with one request for each leader, and retries for a while. A broker
// discards the repetition of a batch that has a producer id. `transactional_id` is empty outside a transaction.
void ProduceBatches(KafkaClient& client, const std::string& transactional_id, std::vector<OutgoingBatch>& batches);

int64_t GetKafkaTimestampNow();

}  // namespace lockstep
