#pragma once

#include <memory>

#include "common/buffer_manager.h"
#include "native/serial_operator.h"
#include "plan/logical_plan.h"

namespace lockstep {

// Computes an IntervalJoinNode. Without `keeps_timer_order`, the padded rows of timers with equal times leave in any
// order of their keys. A row's position is the index of the call that caused it, counted from 0 after each FinishSteps.
// The join shares the strings of its inputs, so their columns should own no others.
std::unique_ptr<SerialComputation> CreateIntervalJoin(
    const LogicalNode& node, bool keeps_timer_order,
    const std::shared_ptr<PageAllocator>& pages = GetProcessPageAllocator());

}  // namespace lockstep
