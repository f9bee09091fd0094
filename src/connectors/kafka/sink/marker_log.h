#pragma once

#include <nlohmann/json.hpp>

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "connectors/kafka/protocol/record_batch.h"
#include "connectors/kafka/sink/broker_clock.h"
#include "connectors/kafka/sink/produce.h"

namespace lockstep {

struct Marker {
  int64_t offset = 0;
  nlohmann::json value;
  ProducerIdentity producer;
};

struct AbortMarker {
  int64_t offset = 0;
  int16_t epoch = 0;
};

struct MarkerSnapshot {
  std::map<std::string, Marker> committed;         // The last value of each key, unless that is `{}`.
  std::multimap<std::string, Marker> uncommitted;  // Of open transactions.
  std::map<int64_t, AbortMarker> last_aborts;      // By producer id.
  int64_t last_compacted_offset = -1;              // The greatest offset whose record is gone.
  int64_t barrier_offset = 0;                      // Of the last MarkerLog::ReadFromStart. Each call has another.

  // Whether an abort of its producer follows `marker`, even after a commit, or compaction may have removed one.
  bool MayHaveAbortAfter(const Marker& marker) const;
};

class MarkerScanner;

// Partition 0 of a compacted topic, as a map from text keys to JSON values. A snapshot is valid until the next
// read. Calls block. Not thread-safe.
class MarkerLog {
 public:
  // `client` and `broker_clock`, which each Write updates, must outlive the log.
  MarkerLog(KafkaClient& client, TopicMetadata topic, BrokerClock& broker_clock, std::string transactional_id_prefix);
  ~MarkerLog();

  TopicMetadata& topic() { return topic_; }

  // Returns a batch for ProduceBatches, which is part of the transaction of `producer` if that has an id.
  OutgoingBatch MakeBatch(const std::string& key, const nlohmann::json& value, ProducerIdentity producer,
                          int32_t sequence = 0);

  // Writes outside a transaction, and returns the offset. With a `producer`, it must be the first write of its epoch
  // here, and the broker rejects it once it has seen a later epoch.
  int64_t Write(const std::string& key, const nlohmann::json& value, ProducerIdentity producer = {});

  // Like Write, for a record without a meaning.
  int64_t WriteBarrier();

  // Whether a Write since the last ReadFromStart was sent twice, so that a delayed copy could replace a later value.
  bool has_retried_write() const { return has_retried_write_; }

  // Includes every transaction that ended before the call, and does not wait for open ones, as a read_committed
  // consumer would.
  const MarkerSnapshot& ReadFromStart();

  // Writes nothing, so a deposed leader can return an earlier state than ReadFromStart would.
  const MarkerSnapshot& ReadWithoutBarrier();

  // Continues the last read through `end_offset`, which must be that of a write acknowledged since that read. Throws
  // JobError if the write went to a topic that has replaced this one.
  const MarkerSnapshot& ReadUntil(int64_t end_offset);

 private:
  int64_t WriteOnce(const std::string& key, const nlohmann::json& value, ProducerIdentity producer);

  KafkaClient& client_;
  TopicMetadata topic_;
  BrokerClock& broker_clock_;
  const std::string transactional_id_prefix_;
  std::unique_ptr<MarkerScanner> scanner_;
  int64_t next_offset_ = 0;
  int64_t barrier_offset_ = 0;
  bool has_retried_write_ = false;
  bool has_started_read_ = false;
};

}  // namespace lockstep
