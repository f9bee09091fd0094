#include "cluster/publishing/timing_bounds.h"

#include <algorithm>

#include "native/window_assigner.h"
#include "physical/node_properties.h"
#include "plan/fire_time_order.h"

namespace lockstep {
namespace {

bool ReadsLiveTable(const PhysicalPlan& plan, const LogicalNode& node) {
  if (const auto* scan = std::get_if<ScanNode>(&node.operation)) {
    return !plan.connectors.sources.at(scan->table->table_index)->HasDeterministicOutliers();
  }
  return std::ranges::any_of(node.inputs, [&](const LogicalNodePtr& input) { return ReadsLiveTable(plan, *input); });
}

}  // namespace

int64_t FindRepeatableWatermark(const PhysicalPlan& plan, const LogicalNode& node, int64_t watermark) {
  if (!IsStateful(node)) {
    int64_t bound = kMaxWatermark;
    for (const LogicalNodePtr& input : node.inputs)
      bound = std::min(bound, FindRepeatableWatermark(plan, *input, watermark));
    return bound;
  }
  if (!ReadsLiveTable(plan, node)) return kMaxWatermark;
  const WindowSpec* window = FindFixedWindow(node);
  if (window == nullptr) return watermark;
  const int64_t window_end = WindowAssigner(*window).GetFirstUnfiredEnd(watermark);
  if (window_end == WindowAssigner::kBeforeAllWindows || window_end == WindowAssigner::kAfterAllWindows)
    return watermark;
  return GetOrderedFireTime(*window, window_end) - 1;
}

}  // namespace lockstep
