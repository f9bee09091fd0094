#pragma once

#include "plan/logical_plan.h"

namespace lockstep {

// Returns 0 if the node's state does not expire.
inline int64_t GetStateTtl(const LogicalNode& node) {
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
