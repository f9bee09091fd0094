#pragma once

#include <cstdint>

#include "connectors/kafka/client/kafka_client.h"
#include "connectors/kafka/protocol/fetch.h"

namespace lockstep {

inline constexpr int32_t kUncommittedFetchSize = 4 << 20;

// Returns batches from `offset` up to the high watermark, including control batches and those of open and aborted
// transactions. It blocks for one request, and throws for the partition's error code.
FetchedPartition FetchUncommitted(KafkaClient& client, const TopicMetadata& topic, int32_t partition, int64_t offset);

}  // namespace lockstep
