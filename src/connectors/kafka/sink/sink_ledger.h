#pragma once

#include <compare>
#include <cstdint>
#include <memory>
#include <string>

#include "connectors/kafka/sink/marker_log.h"

namespace lockstep {

enum class KafkaPartitioner { kDefault, kFixed };

struct KafkaSinkOptions {
  std::string table_name;
  std::string topic;
  std::string marker_topic;
  std::string transactional_id_prefix;
  std::chrono::milliseconds transaction_timeout{};
  KafkaPartitioner partitioner = KafkaPartitioner::kDefault;
  KafkaCodec codec = KafkaCodec::kNone;
  size_t max_batch_size = 0;
  std::shared_ptr<ConnectionContext> connection_context;
};

// How much of a shard's output is committed: every earlier unit, and this many segments of this checkpoint's.
struct PublishProgress {
  uint64_t checkpoint_id = 0;
  uint64_t segment_count = 0;

  auto operator<=>(const PublishProgress& other) const = default;
};

// What one job's sink records in its marker topic: who owns the output topic, how far each shard has published, and
// up to which watermark the output is complete. Calls block. Not thread-safe.
class SinkLedger {
 public:
  // Looks both topics up. Throws JobError if the output topic is missing and the brokers do not create it.
  SinkLedger(std::shared_ptr<const KafkaSinkOptions> options, std::string job_id);
  SinkLedger(const SinkLedger&) = delete;
  SinkLedger& operator=(const SinkLedger&) = delete;

  KafkaClient& client() { return client_; }
  TopicMetadata& output_topic() { return output_topic_; }
  const std::string& job_id() const { return job_id_; }

  // As Sink::Claim, Sink::PublishCompleteness and Sink::ReadCompleteness.
  void Claim(uint64_t checkpoint_id);
  void WriteCompleteness(uint64_t checkpoint_id, int64_t watermark);
  int64_t ReadCompleteness();

  // The result is final only while the caller's producer epoch for the shard is the current one.
  PublishProgress ReadProgress(int shard_index);
  OutgoingBatch MakeProgressBatch(int shard_index, PublishProgress progress, ProducerIdentity producer);

 private:
  using Markers = std::map<std::string, Marker>;

  std::string GetClaimPrefix() const;
  std::string GetCompletenessKey() const;
  std::string GetProgressPrefix() const;
  // Returns the job that claimed the output topic first, or an empty string.
  std::string FindOwner(const Markers& markers) const;
  void CheckOwner(const Markers& markers) const;

  std::shared_ptr<const KafkaSinkOptions> options_;
  std::string job_id_;
  KafkaClient client_;
  TopicMetadata output_topic_;
  MarkerLog log_;
};

}  // namespace lockstep
