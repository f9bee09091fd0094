#pragma once

#include <optional>

#include "types/data_type.h"
#include "types/value.h"

namespace lockstep {

// Applies the one effect that Flink's transport between tasks has on values: timestamps of precision 3 or less lose
// their sub-millisecond digits (section 2). Returns nothing if `row` has no such digits.
std::optional<Row> ApplyShuffle(const Row& row, const Schema& schema);

}  // namespace lockstep
