#pragma once

#include <vector>

#include "formats/format.h"

namespace lockstep {

// Flink pushes the columns that a job reads into its file source, whose format then knows no others.
struct ColumnProjection {
  Schema schema;                  // The used columns, in their declared order.
  std::vector<FieldPath> fields;  // Over `schema`.
};

// Keeps the columns of `fields` and DecodeOptions::used_columns. The latter gives all decoders of a job equal rows.
ColumnProjection ProjectUsedColumns(const Schema& schema, std::vector<FieldPath> fields,
                                    const DecodeOptions& decode_options);

// Returns `field` of `columns`, which are indexed as the schema.
ColumnPtr SelectField(std::span<const ColumnPtr> columns, const FieldPath& field);

// Returns RowOrder::positions for one row of each of `records`.
ColumnPtr ListRecordPositions(std::span<const Record> records);

}  // namespace lockstep
