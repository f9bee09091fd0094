#pragma once

#include <vector>

#include "plan/logical_plan.h"

namespace lockstep {

template <typename Operation>
bool HasOperation(const LogicalNode& node) {
  return std::holds_alternative<Operation>(node.operation);
}

bool IsStateful(const LogicalNode& node);
bool ContainsStatefulNode(const LogicalNode& node);

// Whether the node forms sessions itself.
bool IsSessionNode(const LogicalNode& node);

// Whether the node is a DeduplicateNode without a time column. It emits each key's first row as soon as that arrives.
inline bool DeduplicatesByArrival(const LogicalNode& node) {
  const auto* deduplicate = std::get_if<DeduplicateNode>(&node.operation);
  return deduplicate != nullptr && deduplicate->time_column < 0;
}

// Whether the node is an interval join or a temporal join, which need every watermark of their inputs and emit rows
// without fire times. A deduplication by arrival does too, and counts as an anti join with its own earlier rows.
inline bool IsSerialJoin(const LogicalNode& node) {
  return HasOperation<IntervalJoinNode>(node) || HasOperation<TemporalJoinNode>(node) || DeduplicatesByArrival(node);
}

// The rows of such a subtree have no canonical order.
bool ContainsRegularJoin(const LogicalNode& root);

// Whether a timer of the node can emit a row at or behind its watermark. Its rows then carry watermarks.
bool EmitsLateTimerRows(const LogicalNode& node);

// The window that the rows of one input already carry, or nullptr if the node reads none.
const AttachedWindow* FindAttachedWindow(const LogicalNode& node, size_t input_index);

// The scans of a subtree, from left to right.
std::vector<const LogicalNode*> CollectScans(const LogicalNode& root);

// The window of a table function or an aggregate, or else nullptr.
const WindowSpec* FindWindowSpec(const LogicalNode& node);

}  // namespace lockstep
