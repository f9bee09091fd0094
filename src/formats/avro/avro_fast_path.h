#pragma once

#include <span>
#include <vector>

#include "formats/avro/avro_schema_resolution.h"
#include "formats/record_tile.h"

namespace lockstep {

// Decodes the records of `tile`, whose cursors are at a value of the record `resolution`, into one column for each of
// `fields`. Appends the rows that it declines to `failed_rows`.
void DecodeAvroTile(const AvroSchemaResolution& resolution, std::span<const FieldPath> fields,
                    std::span<Column> columns, RecordTile& tile, std::vector<uint32_t>& failed_rows);

}  // namespace lockstep
