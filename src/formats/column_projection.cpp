#include "formats/column_projection.h"

#include <algorithm>

#include "formats/record_decoder.h"
#include "plan/surrogate_marker.h"
#include "types/nested_column.h"
#include "types/order_key.h"

namespace lockstep {

ColumnProjection ProjectUsedColumns(const Schema& schema, std::vector<FieldPath> fields,
                                    const DecodeOptions& decode_options) {
  std::vector<bool> is_used = FindUsedColumns(schema, fields);
  for (const int index : decode_options.used_columns) {
    if (index < std::ssize(schema)) is_used[index] = true;
  }
  ColumnProjection projection{.fields = std::move(fields)};
  std::vector<int> projected_indexes(schema.size());
  for (size_t index = 0; index < schema.size(); ++index) {
    projected_indexes[index] = static_cast<int>(projection.schema.size());
    if (is_used[index]) projection.schema.push_back(schema[index]);
  }
  for (FieldPath& field : projection.fields) field.front() = projected_indexes[field.front()];
  return projection;
}

ColumnPtr SelectField(std::span<const ColumnPtr> columns, const FieldPath& field) {
  ColumnPtr column = columns[field.front()];
  LOCKSTEP_CHECK(column != nullptr, "column {} is decoded but was not read", field.front());
  for (const int index : RemoveSurrogateMarker(field).subspan(1)) column = SelectChild(*column, index);
  return column;
}

ColumnPtr ListRecordPositions(std::span<const Record> records) {
  auto positions = std::make_shared<Column>(DataType{TypeKind::kBigInt}, records.size());
  std::ranges::transform(records, positions->mutable_data<int64_t>(),
                         [](const Record& record) { return MakePosition(record.offset); });
  return positions;
}

}  // namespace lockstep
