#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "connectors/kafka/client/kafka_client.h"

// Both functions block, and return one offset for each partition of the topic.
namespace lockstep {

inline constexpr int64_t kLatestTimestamp = -1;
inline constexpr int64_t kEarliestTimestamp = -2;

// Returns the offset of the first record at or after `timestamp`, or -1 if there is none. kLatestTimestamp gives the
// high watermark, which counts open transactions.
std::vector<int64_t> ListOffsets(KafkaClient& client, const TopicMetadata& topic, int64_t timestamp);

// Returns -1 for a partition without a committed offset.
std::vector<int64_t> FetchGroupOffsets(KafkaClient& client, const TopicMetadata& topic, const std::string& group_id);

}  // namespace lockstep
