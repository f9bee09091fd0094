#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

#include "common/bytes.h"
#include "connectors/kafka/message_layout.h"
#include "connectors/kafka/metadata_columns.h"
#include "connectors/sink_committer.h"
#include "connectors/sink_encoder.h"

// A Kafka sink stages each row as a timestamp and a record's body in wire form, so that publishing only copies it.
namespace lockstep {

struct StagedMessage {
  int64_t timestamp = -1;                 // -1 for the time of publishing.
  std::string_view body;                  // As for RecordBatchBuilder::AddRecord.
  std::optional<uint64_t> partition_key;  // See OutputUnit::has_partition_keys.

  std::string_view GetKey() const;
  std::string_view GetValue() const;
  std::string_view GetHeaders() const;  // As in BatchRecord.
};

inline StagedMessage ReadStagedMessage(ByteReader& reader) {
  return {static_cast<int64_t>(reader.ReadVarint()) - 1, reader.ReadString()};
}

// Reads a row of a segment of `unit`.
inline StagedMessage ReadUnitMessage(const OutputUnit& unit, ByteReader& reader) {
  const auto partition_key = unit.has_partition_keys ? std::optional(reader.ReadVarint()) : std::nullopt;
  StagedMessage message = ReadStagedMessage(reader);
  message.partition_key = partition_key;
  return message;
}

// Throws PlanError if `table` has a metadata column that is not VIRTUAL and cannot be written.
void CheckWritableMetadata(const TableDefinition& table);

bool WritesMetadata(const TableDefinition& table, KafkaMetadataKey key);

// Returns the text for an AttributedRowConsumer, which does not depend on the order of `headers`. They may be empty.
std::string FormatMessageAttributes(std::string_view key, std::string_view value, std::string_view headers);

// The encoder takes the physical columns followed by the metadata columns that are not VIRTUAL.
std::unique_ptr<SinkEncoder> CreateMessageEncoder(TablePtr table, const MessageLayout& layout);

}  // namespace lockstep
