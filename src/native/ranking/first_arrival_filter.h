#pragma once

#include <memory>

#include "native/chain/timeline_view.h"
#include "native/serial_operator.h"
#include "plan/logical_plan.h"

namespace lockstep {

// Computes a node with DeduplicatesByArrival for some of the keys, in CreateJoinStage. `timeline` must outlive it.
std::unique_ptr<SerialComputation> CreateFirstArrivalFilter(const LogicalNode& node, const TimelineView& timeline,
                                                            const std::shared_ptr<PageAllocator>& pages);

}  // namespace lockstep
