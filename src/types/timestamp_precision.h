#pragma once

#include <algorithm>

#include "types/data_type.h"
#include "types/value.h"

// A timestamp of precision 3 or less loses its sub-millisecond digits when Flink serializes it.
namespace lockstep {

inline constexpr int kMaxTruncatedPrecision = 3;

inline bool HasTruncatedTimestamp(const DataType& type) {
  return (type.IsTimestamp() && type.precision <= kMaxTruncatedPrecision) ||
         std::ranges::any_of(type.fields, [](const Field& field) { return HasTruncatedTimestamp(field.type); });
}

inline void TruncateTimestampValue(const DataType& type, Value& value) {
  if (auto* timestamp = std::get_if<Timestamp>(&value.data)) {
    if (type.precision <= kMaxTruncatedPrecision) timestamp->nanos = 0;
  } else if (auto* elements = std::get_if<Row>(&value.data)) {
    for (size_t index = 0; index < elements->size(); ++index) {
      TruncateTimestampValue(type.fields[index % type.fields.size()].type, (*elements)[index]);
    }
  }
}

}  // namespace lockstep
