#pragma once

#include <memory>

#include "common/buffer_manager.h"
#include "native/serial_operator.h"
#include "plan/logical_plan.h"

namespace lockstep {

// Computes a TemporalJoinNode. Without `keeps_timer_order`, the rows of one watermark leave in any order. A row's
// position is the index of the call that caused it, counted from 0 after each FinishSteps. State beyond a share of the
// memory limit moves to `pages`.
std::unique_ptr<SerialComputation> CreateTemporalJoin(const LogicalNode& node, bool keeps_timer_order,
                                                      const std::shared_ptr<PageAllocator>& pages);

// The same for some of the keys, in CreateJoinStage.
std::unique_ptr<SerialComputation> CreateTemporalJoinShard(const LogicalNode& node, bool keeps_timer_order,
                                                           const std::shared_ptr<PageAllocator>& pages);

}  // namespace lockstep
