#pragma once

#include <string>
#include <vector>

#include "plan/node_kinds.h"

// Facts about logical nodes that operator replacement depends on.
namespace lockstep {

// Whether the node's output can have trailing rows, which MarkerBound defines.
bool HasTrailingRows(const LogicalNode& node);

// The columns of one input that are the key of a stateful node, as in Firing.
std::vector<int> GetKeyColumns(const LogicalNode& node, size_t input_index);

// Returns why a stateful node's own result depends on the order of its input rows, or an empty string.
std::string DescribeNodeOrderSensitivity(const LogicalNode& node);

// For a stateful node whose input rows come from timers: whether the column that decides their lateness is the time or
// the window of those timers. If so, no row is late, whichever watermarks preceded it.
bool ReadsTimerTime(const LogicalNode& node, size_t input_index);

// Whether a window of the subtree is in a time zone other than UTC, so that it may fire after its window_time.
bool HasLocalWindow(const LogicalNode& root);

}  // namespace lockstep
