#pragma once

#include <memory>

#include "connectors/kafka/client/client_options.h"
#include "connectors/kafka/source/kafka_chunk.h"

namespace lockstep {

// Returns a session on librdkafka's consumer: 'scan.client' = 'librdkafka'. It is off by default because it costs
// several times the CPU of OpenFetchSession, detects neither a truncated log nor a topic recreated while it runs, and
// cannot prove that a partition is idle. Turn it on to cross-check the default client against an independent one
// (journal/kafka-consumption.md).
std::unique_ptr<SourceSession> OpenLibrdkafkaSession(const KafkaClientOptions& client_options, ConsumeOptions options,
                                                     size_t max_buffered_bytes);

}  // namespace lockstep
