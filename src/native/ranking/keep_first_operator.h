#pragma once

#include <memory>

#include "common/buffer_manager.h"
#include "native/chain/timeline_view.h"
#include "native/operator.h"
#include "plan/logical_plan.h"

namespace lockstep {

// Computes a DeduplicateNode from ordered input. Each output row has the watermark just below its fire time: the next
// operator's own may be lower, but no window that contains the row can fire between the two.
// With a state TTL, it must run in the CreateTimerStage of `timeline`.
std::unique_ptr<Operator> CreateKeepFirstOperator(
    const LogicalNode& node, bool emits_sort_keys,
    const std::shared_ptr<PageAllocator>& pages = GetProcessPageAllocator(), const TimelineView* timeline = nullptr);

}  // namespace lockstep
