#pragma once

#include <memory>

#include "native/serial_operator.h"
#include "plan/logical_plan.h"

namespace lockstep {

// Computes an IntervalJoinNode over the rows of tables. Without `keeps_timer_order`, the padded rows of timers with
// equal times leave in any order of their keys.
std::unique_ptr<SerialComputation> CreateIntervalJoin(const LogicalNode& node, bool keeps_timer_order);

}  // namespace lockstep
