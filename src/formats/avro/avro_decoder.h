#pragma once

#include <memory>

#include "formats/avro/schema_registry.h"
#include "formats/format.h"

namespace lockstep {

// What the decoders and encoders of one Avro table share.
struct AvroTable {
  Field row;  // A ROW of the table's columns.
  std::shared_ptr<const AvroSchema> schema;
  std::shared_ptr<SchemaRegistry> registry;  // Null unless messages start with a schema id.
};

// The writer's schema is the one that a message's id names, or the one in the file's header, or else the table's own.
std::unique_ptr<Decoder> CreateAvroDecoder(const AvroTable& table, const std::vector<FieldPath>& fields,
                                           const DecodeOptions& decode_options);

}  // namespace lockstep
