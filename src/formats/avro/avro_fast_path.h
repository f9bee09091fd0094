#pragma once

#include <span>
#include <vector>

#include "formats/avro/avro_packer.h"
#include "formats/record_tile.h"

namespace lockstep {

// Decodes the records of one writer's schema, a field of a whole tile at a time. Not thread-safe.
class AvroTileDecoder {
 public:
  // `resolution` outlives it. Each of `fields` is a whole column of the table.
  AvroTileDecoder(const AvroSchemaResolution& resolution, std::span<const FieldPath> fields,
                  const Subfields& subfields);

  // `columns` has one for each of `fields`. Appends the rows that it declines to `failed_rows`.
  void Decode(std::span<Column> columns, RecordTile& tile, std::vector<uint32_t>& failed_rows);

 private:
  // A field of the writer's record.
  struct Step {
    const AvroSchemaResolution* resolution;
    size_t column_index;  // The number of columns if it has none.
    AvroPacker packer;
  };

  const bool is_nullable_;
  bool is_readable_ = false;
  std::vector<Step> steps_;
  std::vector<size_t> missing_columns_;
  ValuePacker output_;
};

}  // namespace lockstep
