#include "connectors/kafka/client/kafka_client.h"

#include <algorithm>
#include <thread>

namespace lockstep {

using namespace std::chrono_literals;

KafkaClient::KafkaClient(std::shared_ptr<ConnectionContext> context, int cancellation_descriptor)
    : context_(std::move(context)),
      cancellation_descriptor_(cancellation_descriptor),
      brokers_(context_->options().bootstrap_servers) {}

BrokerConnection& KafkaClient::GetConnection(const BrokerAddress& address) {
  return connections_.try_emplace(address, *context_, address, cancellation_descriptor_).first->second;
}

void KafkaClient::CallAnyBroker(const KafkaApi& api, const WireWriter& request, const ResponseParser& parse_response) {
  for (size_t attempt = 1;; ++attempt) {
    try {
      return GetConnection(brokers_.front()).Call(api, request, parse_response);
    } catch (const TransientError&) {
      std::ranges::rotate(brokers_, brokers_.begin() + 1);
      if (attempt == brokers_.size()) throw;
    }
  }
}

ClusterMetadata KafkaClient::FetchMetadata(const std::vector<std::string>& topics, bool allows_topic_creation) {
  ClusterMetadata metadata;
  CallAnyBroker(kMetadataApi, WriteMetadataRequest(topics, allows_topic_creation),
                [&](WireReader& response) { metadata = ReadMetadataResponse(response); });
  // A broker that is still starting knows neither brokers nor topics.
  if (metadata.brokers.empty()) throw TransientError("the Kafka cluster has no active broker");
  const std::vector<BrokerAddress>& bootstrap_servers = options().bootstrap_servers;
  std::erase_if(brokers_, [&](const BrokerAddress& broker) {
    return std::ranges::count(metadata.brokers, broker) + std::ranges::count(bootstrap_servers, broker) == 0;
  });
  for (const BrokerAddress& broker : metadata.brokers) {
    if (std::ranges::count(brokers_, broker) == 0) brokers_.push_back(broker);
  }
  return metadata;
}

std::optional<TopicMetadata> KafkaClient::FindTopic(const std::string& topic, bool allows_topic_creation) {
  for (auto delay = 16ms; delay < 4s; delay *= 2) {
    TopicMetadata metadata = FetchMetadata({topic}, allows_topic_creation).topics[topic];
    if (metadata.error != KafkaError::kUnknownTopicOrPartition) {
      CheckKafkaError(metadata.error, fmt::format("describing topic '{}'", topic));
      if (metadata.leaders.empty()) throw TransientError("topic '{}' has no partitions yet", topic);
      return metadata;
    }
    if (delay < 2s) std::this_thread::sleep_for(delay);
  }
  return std::nullopt;
}

BrokerAddress KafkaClient::FindCoordinator(CoordinatorKind kind, const std::string& key) {
  BrokerAddress address;
  CallAnyBroker(kFindCoordinatorApi, WireWriter().WriteString(key).WriteInt8(static_cast<int8_t>(kind)).EndStruct(),
                [&](WireReader& response) {
                  response.ReadInt32();  // Throttle time.
                  const KafkaError error{response.ReadInt16()};
                  CheckKafkaError(error, fmt::format("finding the coordinator of '{}'", key), response.ReadString());
                  response.ReadInt32();  // Node id.
                  address = {response.ReadString(), response.ReadInt32()};
                });
  return address;
}

void RetryKafkaOperation(const std::function<void(bool is_retry)>& operation, std::chrono::seconds timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  bool is_retry = false;
  for (auto delay = 5ms;; delay = std::min(2 * delay, 500ms), is_retry = true) {
    try {
      return operation(is_retry);
    } catch (const TransientError&) {
      if (std::chrono::steady_clock::now() + delay >= deadline) throw;
    }
    std::this_thread::sleep_for(delay);
  }
}

}  // namespace lockstep
