#pragma once

#include <memory>

#include "connectors/connector_context.h"
#include "connectors/sink.h"
#include "connectors/source.h"

// 'connector' = 'kafka' (docs/kafka.md).
namespace lockstep {

std::shared_ptr<const Source> CreateKafkaSource(const ConnectorContext& context);
std::shared_ptr<const Sink> CreateKafkaSink(const ConnectorContext& context);

// Reads from the earliest offset, and gives a tombstone a row (plan/tombstone_column.h).
std::shared_ptr<const Source> CreateUpsertKafkaSource(const ConnectorContext& context);

// No query deletes a row, so 'upsert-kafka' is a Kafka sink whose key is the primary key.
std::shared_ptr<const Sink> CreateUpsertKafkaSink(const ConnectorContext& context);

}  // namespace lockstep
