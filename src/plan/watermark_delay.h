#pragma once

#include <algorithm>

#include "plan/result_bounds.h"

namespace lockstep {

// Whether the watermark of some table below `node` lags its event time. Otherwise a row whose time equals the watermark
// is in order, and the audit trail does not list it as late.
inline bool HasWatermarkDelay(const LogicalNode& node) {
  if (const auto* scan = std::get_if<ScanNode>(&node.operation)) return FindMaxWatermarkDelay(*scan->table) != 0;
  return std::ranges::any_of(node.inputs, [](const LogicalNodePtr& input) { return HasWatermarkDelay(*input); });
}

}  // namespace lockstep
