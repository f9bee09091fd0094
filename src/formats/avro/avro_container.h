#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "formats/format.h"

// Avro's object container files.
namespace lockstep {

// Its records are uncompressed Avro values, and its header ends with the sync marker.
std::unique_ptr<RecordSplitter> CreateAvroSplitter();

inline constexpr size_t kAvroSyncSize = 16;

// Returns the writer's schema in a header that the splitter has accepted.
std::string FindAvroHeaderSchema(const std::string& header);

// `codec` is "null", "deflate", "snappy" or "zstandard". The sync marker depends only on the arguments, so that every
// node writes the same bytes.
std::string BuildAvroHeader(std::string_view schema_json, std::string_view codec);

// The encoder appends whole blocks for files with `header`, and no row ends.
std::unique_ptr<Encoder> CreateAvroBlockEncoder(std::unique_ptr<Encoder> value_encoder, const std::string& header);

}  // namespace lockstep
