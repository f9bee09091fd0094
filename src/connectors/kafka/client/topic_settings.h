#pragma once

#include <map>
#include <string>
#include <vector>

#include "connectors/kafka/client/kafka_client.h"

namespace lockstep {

// Returns the effective values of those `keys` that the brokers know. Blocks. Throws JobError if access is denied.
// It asks `broker`, or any broker if that is nullptr.
std::map<std::string, std::string> DescribeTopicSettings(KafkaClient& client, const std::string& topic,
                                                         const std::vector<std::string>& keys,
                                                         const BrokerAddress* broker = nullptr);

// Changes one setting and keeps the others. Blocks. Throws JobError if the brokers refuse it.
void SetTopicSetting(KafkaClient& client, const std::string& topic, const std::string& key, const std::string& value);

}  // namespace lockstep
