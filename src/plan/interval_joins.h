#pragma once

#include <algorithm>

#include "plan/logical_plan.h"

namespace lockstep {

inline bool ContainsIntervalJoin(const LogicalNode& node) {
  return std::holds_alternative<IntervalJoinNode>(node.operation) ||
         std::ranges::any_of(node.inputs, [](const LogicalNodePtr& input) { return ContainsIntervalJoin(*input); });
}

}  // namespace lockstep
