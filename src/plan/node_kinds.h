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

// Whether the node is an interval join or a temporal join, which need every watermark of their inputs.
inline bool IsSerialJoin(const LogicalNode& node) {
  return HasOperation<IntervalJoinNode>(node) || HasOperation<TemporalJoinNode>(node);
}

// Whether a timer of the node can emit a row at or behind its watermark. Its rows then carry watermarks.
bool EmitsLateTimerRows(const LogicalNode& node);

// The window that the rows of one input already carry, or nullptr if the node reads none.
const AttachedWindow* FindAttachedWindow(const LogicalNode& node, size_t input_index);

// The scans of a subtree, from left to right.
std::vector<const LogicalNode*> CollectScans(const LogicalNode& root);

// The window of a table function or an aggregate, or else nullptr.
const WindowSpec* FindWindowSpec(const LogicalNode& node);

}  // namespace lockstep
