#pragma once

#include "plan/logical_plan.h"

// A check node is a Calc that copies its input, and exists only for its CalcNode::checks.
namespace lockstep {

bool IsCheckNode(const LogicalNode& node);

// Returns the index of the first field of `scan` that the field `index` repeats, with or without its surrogates, or
// else `index`.
size_t FindOriginalField(const ScanNode& scan, size_t index);

// A scan check copies a scan without the trailing fields that repeat others for its checks. Saved state has neither a
// name nor an index for it.
bool IsScanCheck(const LogicalNode& node);

// Both return `root` itself if it has no such node.
LogicalNodePtr RemoveCheckNodes(const LogicalNodePtr& root);
LogicalNodePtr RemoveScanChecks(const LogicalNodePtr& root);

}  // namespace lockstep
