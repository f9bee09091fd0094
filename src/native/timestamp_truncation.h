#pragma once

#include <memory>
#include <vector>

#include "native/operator.h"

// Flink's shuffle stores a timestamp of precision 3 or less as milliseconds, so a stateful operator or a union never
// sees the finer digits that a format has kept.
namespace lockstep {

// The columns that are or contain such timestamps.
std::vector<int> FindTruncatedColumns(const Schema& schema);

// Returns `column` itself if it has no finer digits.
ColumnPtr TruncateTimestamps(const ColumnPtr& column);

std::shared_ptr<const Transform> CreateTimestampTruncation(std::vector<int> columns);

}  // namespace lockstep
