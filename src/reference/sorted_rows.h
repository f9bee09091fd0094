#pragma once

#include <span>
#include <vector>

#include "plan/logical_plan.h"

namespace lockstep {

// Returns the index at which `row` enters `rows`, which are in the order of `sort_columns`: after those it ties with.
size_t FindRankIndex(const std::vector<Row>& rows, const Row& row, std::span<const SortColumn> sort_columns);

}  // namespace lockstep
