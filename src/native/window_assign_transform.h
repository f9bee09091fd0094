#pragma once

#include <memory>

#include "native/operator.h"
#include "plan/logical_plan.h"

namespace lockstep {

// Computes a WindowAssignNode for TUMBLE, HOP or CUMULATE. Without `has_window_time` it omits the last column.
std::shared_ptr<const Transform> CreateWindowAssignTransform(const LogicalNode& node, bool has_window_time);

}  // namespace lockstep
