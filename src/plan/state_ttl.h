#pragma once

#include "plan/logical_plan.h"

namespace lockstep {

// Returns 0 if the node's state does not expire.
inline int64_t GetStateTtl(const LogicalNode& node) {
  const auto* deduplicate = std::get_if<DeduplicateNode>(&node.operation);
  return deduplicate != nullptr ? deduplicate->state_ttl_ms.value_or(0) : 0;
}

inline bool ContainsStateTtl(const LogicalNode& root) {
  return GetStateTtl(root) != 0 ||
         std::ranges::any_of(root.inputs, [](const LogicalNodePtr& input) { return ContainsStateTtl(*input); });
}

}  // namespace lockstep
