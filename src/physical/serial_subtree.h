#pragma once

#include <memory>

#include "common/buffer_manager.h"
#include "native/serial_operator.h"
#include "plan/logical_plan.h"

namespace lockstep {

// Which nodes have an index in the saved state. Releases up to 0.2.0 planned no check nodes (plan/check_nodes.h).
enum class NodeNumbering : uint8_t { kAllNodes, kWithoutCheckNodes };

// Computes `root` from its scans, which are its inputs from left to right, with the reference's exact sequence of rows
// and watermarks at every node. With `has_native_stages`, stateless nodes and interval joins are native. All others
// use reference operators.
std::unique_ptr<SerialComputation> CreateSerialSubtree(
    const LogicalNodePtr& root, bool has_native_stages,
    const std::shared_ptr<PageAllocator>& pages = GetProcessPageAllocator(),
    NodeNumbering numbering = NodeNumbering::kAllNodes);

// Whether such a subtree would need no reference operator.
bool HasOnlyNativeStages(const LogicalNode& root);

}  // namespace lockstep
