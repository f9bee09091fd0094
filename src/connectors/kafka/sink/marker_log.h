#pragma once

#include <nlohmann/json.hpp>

#include <cstdint>
#include <map>
#include <string>

#include "connectors/kafka/protocol/record_batch.h"
#include "connectors/kafka/sink/produce.h"

namespace lockstep {

struct Marker {
  int64_t offset = 0;
  nlohmann::json value;
};

// Partition 0 of a compacted topic, as a map from text keys to JSON values. Calls block. Not thread-safe.
class MarkerLog {
 public:
  // Creates the topic if it is missing, and throws JobError if it is not compacted. `client` must outlive the log.
  MarkerLog(KafkaClient& client, const std::string& topic);

  TopicMetadata& topic() { return topic_; }

  // Returns a batch for ProduceBatches, which is part of the transaction of `producer` if that has an id.
  OutgoingBatch MakeBatch(const std::string& key, const nlohmann::json& value, ProducerIdentity producer);

  // Writes outside a transaction, and returns the offset.
  int64_t Write(const std::string& key, const nlohmann::json& value);

  // Returns the last committed value of each key. It includes every transaction that ended before the call, and does
  // not wait for open ones, as a read_committed consumer would.
  std::map<std::string, Marker> ReadCommitted();

 private:
  KafkaClient& client_;
  TopicMetadata topic_;
};

}  // namespace lockstep
