#include "connectors/kafka/sink/marker_topic.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "connectors/kafka/client/topic_creation.h"
#include "connectors/kafka/client/topic_settings.h"
#include "connectors/kafka/sink/produce.h"

namespace lockstep {
namespace {

constexpr const char* kMinInSyncReplicasKey = "min.insync.replicas";
constexpr const char* kTimestampTypeKey = "message.timestamp.type";
constexpr const char* kTimestampType = "LogAppendTime";  // For BrokerClock.

// Returns nothing if the brokers lack the setting, as Redpanda does, or deny access to it.
std::optional<int> ReadMinInSyncReplicaCount(KafkaClient& client, const std::string& topic,
                                             const BrokerAddress* broker = nullptr) {
  try {
    int count = 0;
    const std::string text =
        DescribeTopicSettings(client, topic, {kMinInSyncReplicasKey}, broker)[kMinInSyncReplicasKey];
    if (absl::SimpleAtoi(text, &count)) return count;
  } catch (const JobError& error) {
    spdlog::info("{} of topic '{}' is unknown: {}", kMinInSyncReplicasKey, topic, error.what());
  }
  return std::nullopt;
}

void CreateMarkerTopic(KafkaClient& client, const std::string& name, const TopicMetadata& output_topic) {
  // The metadata omits a broker that is restarting, but the controller still assigns replicas to it.
  const auto live_broker_count = static_cast<int>(client.FetchMetadata({name}).brokers.size());
  const auto replica_count = static_cast<int16_t>(std::max(std::min(live_broker_count, 3), output_topic.replica_count));
  const int min_in_sync_count = ReadMinInSyncReplicaCount(client, output_topic.name).value_or(1);
  const std::string min_in_sync_text = std::to_string(std::min<int>(min_in_sync_count, replica_count));
  // Managed brokers restrict these settings, so they are ordered by importance and a refusal is retried with a prefix.
  std::vector<std::pair<std::string_view, std::string_view>> settings = {{"cleanup.policy", "compact"}};
  if (min_in_sync_count > 1) settings.emplace_back(kMinInSyncReplicasKey, min_in_sync_text);
  // Small segments and a short retention of transaction markers keep the log, which recovery reads whole, to a few MB.
  settings.insert(settings.end(), {{kTimestampTypeKey, kTimestampType},
                                   {"segment.ms", "14400000"},
                                   {"segment.bytes", "1048576"},
                                   {"min.cleanable.dirty.ratio", "0.2"},
                                   {"delete.retention.ms", "3600000"},
                                   {"compression.type", "uncompressed"},
                                   {"unclean.leader.election.enable", "false"}});
  for (;; settings.pop_back()) {
    try {
      return CreateTopic(client, {.name = name, .replica_count = replica_count, .settings = settings});
    } catch (const JobError& error) {
      if (settings.size() == 1) {
        throw JobError("{}; create this marker topic with one partition and cleanup.policy=compact", error.what());
      }
      spdlog::debug("retrying without {}: {}", settings.back().first, error.what());
    }
  }
}

void CheckCleanupPolicy(KafkaClient& client, const std::string& name) {
  const std::string policy = DescribeTopicSettings(client, name, {"cleanup.policy"})["cleanup.policy"];
  if (policy != "compact") {
    throw JobError("the marker topic '{}' must have cleanup.policy=compact, but has {}", name, policy);
  }
}

void RaiseMinInSyncReplicaCount(KafkaClient& client, const TopicMetadata& marker_topic,
                                const TopicMetadata& output_topic, std::optional<int> output_count,
                                const BrokerAddress* broker = nullptr) {
  const int required_count =
      std::min({output_count.value_or(1), output_topic.replica_count, marker_topic.replica_count});
  if (required_count <= 1) return;
  const int count = ReadMinInSyncReplicaCount(client, marker_topic.name, broker).value_or(required_count);
  if (count >= required_count) return;
  try {
    SetTopicSetting(client, marker_topic.name, kMinInSyncReplicasKey, std::to_string(required_count));
  } catch (const JobError& error) {
    throw JobError(
        "{0}. The marker topic '{1}' has {2}={3}, less than topic '{4}', so the loss of a broker could repeat rows; "
        "set {2}={5} on it, and resume the job",
        error.what(), marker_topic.name, kMinInSyncReplicasKey, count, output_topic.name, required_count);
  }
}

void EnableLogAppendTime(KafkaClient& client, const std::string& name) {
  if (DescribeTopicSettings(client, name, {kTimestampTypeKey})[kTimestampTypeKey] == kTimestampType) return;
  try {
    SetTopicSetting(client, name, kTimestampTypeKey, kTimestampType);
  } catch (const JobError& error) {
    spdlog::warn("the sink depends on the nodes' clocks until that setting is changed: {}", error.what());
  }
}

}  // namespace

TopicMetadata OpenMarkerTopic(KafkaClient& client, const std::string& name, const TopicMetadata* output_topic) {
  TopicMetadata topic;
  RetryKafkaOperation([&](bool /*is_retry*/) {
    if (output_topic == nullptr && !client.FindTopic(name)) {
      throw JobError("the marker topic '{}' does not exist, so the job's output cannot be checked", name);
    }
    topic = client.FetchMetadata({name}).topics[name];
    if (topic.error == KafkaError::kUnknownTopicOrPartition && output_topic != nullptr) {
      CreateMarkerTopic(client, name, *output_topic);
    }
    CheckKafkaError(topic.error, fmt::format("describing the marker topic '{}'", name));
    CheckCleanupPolicy(client, name);
  });
  return topic;
}

void UpdateMarkerTopic(KafkaClient& client, const TopicMetadata& marker_topic, const TopicMetadata& output_topic) {
  RetryKafkaOperation([&](bool /*is_retry*/) {
    RaiseMinInSyncReplicaCount(client, marker_topic, output_topic,
                               ReadMinInSyncReplicaCount(client, output_topic.name));
    EnableLogAppendTime(client, marker_topic.name);
  });
}

bool RefreshMinInSyncReplicaCount(KafkaClient& client, TopicMetadata& marker_topic, const TopicMetadata& output_topic) {
  std::optional<int> output_count;
  RetryKafkaOperation([&](bool is_retry) {
    if (is_retry) RefreshTopic(client, marker_topic);
    const BrokerAddress& leader = marker_topic.GetLeader(0).address;
    output_count = ReadMinInSyncReplicaCount(client, output_topic.name, &leader);
    RaiseMinInSyncReplicaCount(client, marker_topic, output_topic, output_count, &leader);
  });
  return output_count.has_value();
}

}  // namespace lockstep
