#pragma once

#include <string>
#include <vector>

#include "plan/logical_plan.h"

// Facts about logical nodes that operator replacement depends on.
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

// Whether the node's output can have trailing rows, which MarkerBound defines.
bool HasTrailingRows(const LogicalNode& node);

// The columns of one input that are the key of a stateful node, as in Firing.
std::vector<int> GetKeyColumns(const LogicalNode& node, size_t input_index);

// The window that the rows of one input already carry, or nullptr if the node reads none.
const AttachedWindow* FindAttachedWindow(const LogicalNode& node, size_t input_index);

// The scans of a subtree, from left to right.
std::vector<const LogicalNode*> CollectScans(const LogicalNode& root);

// Returns why a stateful node's own result depends on the order of its input rows, or an empty string.
std::string DescribeNodeOrderSensitivity(const LogicalNode& node);

// For a stateful node whose input rows come from timers: whether the column that decides their lateness is the time or
// the window of those timers. If so, no row is late, whichever watermarks preceded it.
bool ReadsTimerTime(const LogicalNode& node, size_t input_index);

// Whether a window of the subtree is in a time zone other than UTC, so that it may fire after its window_time.
bool HasLocalWindow(const LogicalNode& root);

}  // namespace lockstep
