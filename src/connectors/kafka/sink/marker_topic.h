#pragma once

#include <string>

#include "connectors/kafka/client/kafka_client.h"

// The creation and the settings of a sink's marker topic. The functions block.
namespace lockstep {

// A missing topic is created at least as durable as `output_topic`, and is a JobError if that is nullptr. So is a topic
// that is not compacted.
TopicMetadata OpenMarkerTopic(KafkaClient& client, const std::string& name, const TopicMetadata* output_topic);

// Gives a marker topic that a user or an earlier release has created the settings of a new one. Throws JobError if its
// min.insync.replicas stays below that of `output_topic`.
void UpdateMarkerTopic(KafkaClient& client, const TopicMetadata& marker_topic, const TopicMetadata& output_topic);

// Repeats the update of min.insync.replicas. It reads the settings from the marker topic's leader, so that it waits for
// no broker that a transaction does not need. Returns false if the value of `output_topic` cannot be read.
bool RefreshMinInSyncReplicaCount(KafkaClient& client, TopicMetadata& marker_topic, const TopicMetadata& output_topic);

}  // namespace lockstep
