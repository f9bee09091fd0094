#include "connectors/kafka/sink/sink_ledger.h"

#include "types/order_key.h"

namespace lockstep {
namespace {

TopicMetadata FindOutputTopic(KafkaClient& client, const KafkaSinkOptions& options) {
  std::optional<TopicMetadata> topic;
  RetryKafkaOperation(
      [&](bool /*is_retry*/) { topic = client.FindTopic(options.topic, /*allows_topic_creation=*/true); });
  if (!topic) throw JobError("topic '{}' of sink `{}` does not exist", options.topic, options.table_name);
  return *std::move(topic);
}

PublishProgress ParseProgress(const std::string& key, const Marker& marker) {
  try {
    return {marker.value.at("checkpoint_id").get<uint64_t>(), marker.value.at("segment_count").get<uint64_t>()};
  } catch (const nlohmann::json::exception& error) {
    throw JobError("the Kafka sink's marker '{}' at offset {} is malformed: {}", key, marker.offset, error.what());
  }
}

}  // namespace

SinkLedger::SinkLedger(std::shared_ptr<const KafkaSinkOptions> options, std::string job_id)
    : options_(std::move(options)),
      job_id_(std::move(job_id)),
      client_(options_->connection_context),
      output_topic_(FindOutputTopic(client_, *options_)),
      log_(client_, options_->marker_topic) {}

void SinkLedger::Claim(uint64_t checkpoint_id) {
  Markers markers = log_.ReadCommitted();
  if (checkpoint_id == 0 && FindOwner(markers).empty()) {
    // Each job writes a key of its own, so compaction keeps the first claim.
    log_.Write(GetClaimPrefix() + job_id_, {{"topic", options_->topic}, {"job_id", job_id_}});
    markers = log_.ReadCommitted();
  }
  CheckOwner(markers);
  for (const auto& [key, marker] : markers) {
    if (!key.starts_with(GetProgressPrefix())) continue;
    if (const uint64_t published_id = ParseProgress(key, marker).checkpoint_id; published_id > checkpoint_id) {
      throw JobError(
          "topic '{}' of sink `{}` has output of checkpoint {}, so resuming from checkpoint {} would repeat rows",
          options_->topic, options_->table_name, published_id, checkpoint_id);
    }
  }
}

void SinkLedger::WriteCompleteness(uint64_t checkpoint_id, int64_t watermark) {
  log_.Write(GetCompletenessKey(), {{"job_id", job_id_}, {"checkpoint_id", checkpoint_id}, {"watermark", watermark}});
}

int64_t SinkLedger::ReadCompleteness() {
  const Markers markers = log_.ReadCommitted();
  const auto marker = markers.find(GetCompletenessKey());
  if (marker == markers.end() || marker->second.value.at("job_id") != job_id_) return kMinWatermark;
  return marker->second.value.at("watermark");
}

PublishProgress SinkLedger::ReadProgress(int shard_index) {
  const Markers markers = log_.ReadCommitted();
  CheckOwner(markers);
  const auto marker = markers.find(GetProgressPrefix() + std::to_string(shard_index));
  return marker == markers.end() ? PublishProgress{} : ParseProgress(marker->first, marker->second);
}

OutgoingBatch SinkLedger::MakeProgressBatch(int shard_index, PublishProgress progress, ProducerIdentity producer) {
  return log_.MakeBatch(GetProgressPrefix() + std::to_string(shard_index),
                        {{"checkpoint_id", progress.checkpoint_id}, {"segment_count", progress.segment_count}},
                        producer);
}

// With the topic's id in the key, a recreated topic is unclaimed.
std::string SinkLedger::GetClaimPrefix() const { return fmt::format("claim/{}/", FormatTopicId(output_topic_.id)); }

std::string SinkLedger::GetCompletenessKey() const {
  return fmt::format("complete/{}/{}", options_->topic, options_->table_name);
}

std::string SinkLedger::GetProgressPrefix() const {
  return fmt::format("progress/{}/{}/", job_id_, options_->table_name);
}

std::string SinkLedger::FindOwner(const Markers& markers) const {
  const std::string prefix = GetClaimPrefix();
  std::map<int64_t, std::string> claimants;
  for (const auto& [key, marker] : markers) {
    if (key.starts_with(prefix)) claimants[marker.offset] = key.substr(prefix.size());
  }
  return claimants.empty() ? "" : claimants.begin()->second;
}

void SinkLedger::CheckOwner(const Markers& markers) const {
  const std::string owner = FindOwner(markers);
  if (owner.empty()) {
    throw JobError(
        "topic '{}' of sink `{}` or its marker topic '{}' was deleted or replaced since the job started, so it is "
        "unknown which rows are published",
        options_->topic, options_->table_name, options_->marker_topic);
  }
  if (owner != job_id_) {
    throw JobError(
        "topic '{}' of sink `{}` belongs to another job ({}); resume that job with its store, choose another topic, "
        "or stop that job and delete the marker topic '{}'",
        options_->topic, options_->table_name, owner, options_->marker_topic);
  }
}

}  // namespace lockstep
