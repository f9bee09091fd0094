#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "connectors/kafka/client/kafka_client.h"

namespace lockstep {

struct NewTopic {
  std::string name;
  int32_t partition_count = 1;
  int16_t replica_count = -1;  // -1 for the brokers' default.
  std::span<const std::pair<std::string_view, std::string_view>> settings;
};

// Has no effect if a topic of that name exists.
void CreateTopic(KafkaClient& client, const NewTopic& topic);

}  // namespace lockstep
