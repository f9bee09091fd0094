#pragma once

#include "plan/logical_plan.h"

// A check node is a Calc that copies its input, and exists only for its CalcNode::checks.
namespace lockstep {

bool IsCheckNode(const LogicalNode& node);

// Returns `root` itself if it has none.
LogicalNodePtr RemoveCheckNodes(const LogicalNodePtr& root);

}  // namespace lockstep
