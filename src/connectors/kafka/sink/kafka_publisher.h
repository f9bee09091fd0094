#pragma once

#include <memory>

#include "connectors/kafka/sink/sink_commit_log.h"
#include "connectors/sink_committer.h"

namespace lockstep {

// Returns a publisher that commits a shard's output and its progress marker in one transaction. At its start and after
// any failure it fences the shard's earlier producers, reads the marker, and sends only what is missing, so nothing
// depends on resuming a transaction before its timeout. Each producer epoch carries one transaction, so a delayed
// commit request cannot apply to the next one (journal/kafka-sink.md).
std::unique_ptr<SinkPublisher> CreateKafkaPublisher(std::shared_ptr<const KafkaSinkOptions> sink_options,
                                                    PublisherOptions options);

}  // namespace lockstep
