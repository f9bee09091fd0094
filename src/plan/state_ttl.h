#pragma once

#include "plan/logical_plan.h"

namespace lockstep {

// Returns the node's greatest TTL, or 0 if its state does not expire.
inline int64_t GetStateTtl(const LogicalNode& node) {
  if (const auto* join = std::get_if<RegularJoinNode>(&node.operation))
    return std::max(join->GetTtl(0), join->GetTtl(1));
  return std::visit(
      [](const auto& operation) -> int64_t {
        if constexpr (requires { operation.state_ttl_ms; }) return operation.state_ttl_ms.value_or(0);
        return 0;
      },
      node.operation);
}

inline bool ContainsStateTtl(const LogicalNode& root) {
  return GetStateTtl(root) != 0 ||
         std::ranges::any_of(root.inputs, [](const LogicalNodePtr& input) { return ContainsStateTtl(*input); });
}

}  // namespace lockstep
