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

// Returns nullptr unless the node's results are due when their window fires.
const WindowSpec* FindFiringWindow(const LogicalNode& node) {
  if (const auto* aggregate = std::get_if<WindowAggregateNode>(&node.operation)) return &aggregate->window.spec;
  if (const auto* top_n = std::get_if<WindowTopNNode>(&node.operation)) return &top_n->window.spec;
  if (const auto* deduplicate = std::get_if<WindowDeduplicateNode>(&node.operation)) return &deduplicate->window.spec;
  const auto* join = std::get_if<WindowJoinNode>(&node.operation);
  return join != nullptr ? &join->left_window.spec : nullptr;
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
  const WindowSpec* window = FindFiringWindow(node);
  if (window == nullptr || window->kind == WindowKind::kSession) return watermark;
  const int64_t window_end = WindowAssigner(*window).GetFirstUnfiredEnd(watermark);
  if (window_end == WindowAssigner::kBeforeAllWindows || window_end == WindowAssigner::kAfterAllWindows)
    return watermark;
  return GetOrderedFireTime(*window, window_end) - 1;
}

}  // namespace lockstep
