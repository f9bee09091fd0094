#include "runtime/execution/late_rows.h"

#include <absl/strings/escaping.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <cmath>

#include "native/row_store.h"
#include "types/decimal.h"
#include "types/number_text.h"

namespace lockstep {
namespace {

// Unlike the JSON format, it accepts every value. A nested value is an array.
nlohmann::json ConvertToJson(const Value& value, const DataType& type) {
  if (value.IsNull()) return nullptr;
  if (type.IsNested()) {
    nlohmann::json elements = nlohmann::json::array();
    for (const Value& element : value.Get<Row>()) {
      elements.push_back(ConvertToJson(element, type.fields[elements.size() % type.fields.size()].type));
    }
    return elements;
  }
  if (type.IsTimestamp()) return value.Get<Timestamp>().millis;  // As native aggregates receive their time.
  if (type.kind == TypeKind::kBoolean) return value.Get<bool>();
  if (type.kind == TypeKind::kString) return value.Get<std::string>();
  if (type.kind == TypeKind::kBytes) return absl::Base64Escape(value.Get<std::string>());
  std::string text;
  if (type.IsFloatingPoint()) {
    if (std::isfinite(value.Get<double>())) return value.Get<double>();
    AppendDouble(value.Get<double>(), text);
  } else if (type.kind == TypeKind::kDecimal) {
    AppendPlainDecimal(value.Get<Int128>(), type.scale, text);
  } else {
    return value.Get<int64_t>();
  }
  return text;
}

}  // namespace

std::string FormatResultValues(const Row& values, const Schema& schema) {
  nlohmann::json array = nlohmann::json::array();
  for (size_t index = 0; index < values.size(); ++index)
    array.push_back(ConvertToJson(values[index], schema[index].type));
  return array.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

LateRows DescribeLateRows(const Batch& input, std::span<const uint32_t> rows, Lateness lateness,
                          const std::vector<int>& query_indexes) {
  LateRows late{&query_indexes, lateness};
  for (const uint32_t row : rows) {
    const int64_t partition_id = input.order.partition_ids ? input.order.partition_ids->data<int64_t>()[row] : -1;
    if (partition_id >= 0) {
      late.records.emplace_back(partition_id, input.order.positions->data<int64_t>()[row]);
      continue;
    }
    Schema schema;
    for (const ColumnPtr& column : input.columns) schema.push_back({.type = column->type()});
    late.results.push_back(FormatResultValues(input.GetRow(row), schema));
  }
  return late;
}

void FillMissingOffsets(std::span<Batch> runs) {
  if (std::ranges::none_of(runs, [](const Batch& run) { return run.order.positions != nullptr; })) return;
  for (Batch& run : runs) {
    if (run.order.positions) continue;
    run.order.partition_ids = run.order.positions = MakeBigIntColumn(std::vector<int64_t>(run.row_count, -1));
  }
}

}  // namespace lockstep
