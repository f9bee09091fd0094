#pragma once

#include <memory>

#include "native/operator.h"
#include "plan/window.h"

namespace lockstep {

// Precedes one input of a window join (plan/idle_joins.h). Input 0 has rows that fire with their `window`. Input 1 is a
// SourceStep::kWatermarkOutput, in order, for the `scan_count` scans below it and then for the same scans at the join.
// The output watermark skips the times in which the second group was ahead, and the rows that fire in them are late.
std::unique_ptr<Operator> CreateIdleJoinInputOperator(const AttachedWindow& window, size_t scan_count);

}  // namespace lockstep
