#pragma once

#include <functional>
#include <span>

#include "connectors/kafka/sink/sink_commit_log.h"
#include "connectors/kafka/source/kafka_chunk.h"

namespace lockstep {

// Passes the committed messages of `partitions`, with their details, to `consume`. It blocks until it has reached each
// stop offset, and so waits for the transactions that are open below it.
void ReadCommittedMessages(const KafkaSinkOptions& options, std::span<const KafkaPartition> partitions,
                           const std::function<void(const KafkaChunk& chunk)>& consume);

}  // namespace lockstep
