#include "connectors/kafka/client/topic_creation.h"

namespace lockstep {

void CreateTopic(KafkaClient& client, const NewTopic& topic) {
  WireWriter request;
  request.WriteLength(1).WriteString(topic.name).WriteInt32(topic.partition_count).WriteInt16(topic.replica_count);
  request.WriteLength(/*assignments*/ 0).WriteLength(topic.settings.size());
  for (const auto& [key, value] : topic.settings) request.WriteString(key).WriteString(value).EndStruct();
  request.EndStruct().WriteInt32(/*timeout ms*/ 10'000).WriteInt8(/*validate only*/ 0).EndStruct();
  client.CallAnyBroker(kCreateTopicsApi, request, [&](WireReader& response) {
    response.ReadInt32();   // Throttle time.
    response.ReadLength();  // One topic follows.
    response.ReadString();
    const KafkaError error{response.ReadInt16()};
    if (error == KafkaError::kTopicAlreadyExists) return;
    CheckKafkaError(error, fmt::format("creating topic '{}'", topic.name), response.ReadString());
  });
}

}  // namespace lockstep
