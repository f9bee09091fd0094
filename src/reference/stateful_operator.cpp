#include "reference/stateful_operator.h"

#include <algorithm>

namespace lockstep {
namespace {

constexpr int kMillisecondPrecision = 3;

bool HasSubMillisecondDigits(const Value& value) {
  if (const auto* elements = std::get_if<Row>(&value.data)) {
    return std::ranges::any_of(*elements, HasSubMillisecondDigits);
  }
  const auto* timestamp = std::get_if<Timestamp>(&value.data);
  return timestamp != nullptr && timestamp->nanos != 0;
}

void TruncateTimestamps(Value& value, const DataType& type) {
  if (auto* elements = std::get_if<Row>(&value.data)) {
    for (size_t index = 0; index < elements->size(); ++index) {
      TruncateTimestamps((*elements)[index], type.fields[index % type.fields.size()].type);
    }
  } else if (auto* timestamp = std::get_if<Timestamp>(&value.data)) {
    if (type.precision <= kMillisecondPrecision) timestamp->nanos = 0;
  }
}

}  // namespace

void StatefulOperator::ProcessRow(int input_index, const Row& row, RowCollector& collector) {
  if (std::ranges::none_of(row, HasSubMillisecondDigits)) return AddRow(input_index, row, collector);
  Row truncated = row;
  const Schema& schema = node_->inputs[input_index]->schema;
  for (size_t column = 0; column < row.size(); ++column) TruncateTimestamps(truncated[column], schema[column].type);
  AddRow(input_index, truncated, collector);
}

void StatefulOperator::ProcessWatermark(int64_t watermark, RowCollector& collector) {
  watermark_ = watermark;
  FireTimers(collector);
}

Row SelectColumns(const Row& row, std::span<const int> columns) {
  Row selected;
  selected.reserve(columns.size());
  for (const int column : columns) selected.push_back(row[column]);
  return selected;
}

int64_t GetMillisOrZero(const Value& timestamp) { return timestamp.IsNull() ? 0 : timestamp.Get<Timestamp>().millis; }

}  // namespace lockstep
