#include "reference/stateful_operator.h"

#include "reference/shuffle.h"

namespace lockstep {

void StatefulOperator::ProcessRow(int input_index, const Row& row, RowCollector& collector) {
  const std::optional<Row> shuffled = ApplyShuffle(row, node_->inputs[input_index]->schema);
  AddRow(input_index, shuffled ? *shuffled : row, collector);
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
