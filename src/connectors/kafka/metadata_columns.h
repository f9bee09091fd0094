#pragma once

#include <string>

#include "connectors/kafka/source/kafka_chunk.h"
#include "plan/table_definition.h"

// The metadata columns of Kafka tables, with Flink's keys.
namespace lockstep {

enum class KafkaMetadataKey {
  kTopic,
  kPartition,
  kOffset,
  kLeaderEpoch,
  kTimestamp,
  kTimestampType,
  kHeaders,
  kTombstone
};

// Throws PlanError for an unknown key, or a declared type that does not hold the key's values.
KafkaMetadataKey ResolveMetadataKey(const TableDefinition& table, const MetadataColumn& column);

// Returns the value of `column` for chunk.records[record_index]. The chunk must have details.
Value ReadMetadataValue(KafkaMetadataKey key, const MetadataColumn& column, const TimeZone& zone,
                        const KafkaChunk& chunk, size_t record_index);

}  // namespace lockstep
