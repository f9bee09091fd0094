#include "reference/shuffle.h"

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

std::optional<Row> ApplyShuffle(const Row& row, const Schema& schema) {
  if (std::ranges::none_of(row, HasSubMillisecondDigits)) return std::nullopt;
  Row truncated = row;
  for (size_t column = 0; column < row.size(); ++column) TruncateTimestamps(truncated[column], schema[column].type);
  return truncated;
}

}  // namespace lockstep
