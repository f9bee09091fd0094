#pragma once

#include <memory>

#include "common/buffer_manager.h"
#include "native/serial_operator.h"
#include "plan/logical_plan.h"

namespace lockstep {

// Computes `root` from its scans, which are its inputs from left to right, with the reference's exact sequence of rows
// and watermarks at every node. With `has_native_stages`, stateless nodes and interval joins are native. All others
// use reference operators.
std::unique_ptr<SerialComputation> CreateSerialSubtree(
    const LogicalNodePtr& root, bool has_native_stages,
    const std::shared_ptr<PageAllocator>& pages = GetProcessPageAllocator());

// Whether such a subtree would need no reference operator.
bool HasOnlyNativeStages(const LogicalNode& root);

}  // namespace lockstep
