#pragma once

#include <memory>

#include "common/buffer_manager.h"
#include "native/serial_operator.h"
#include "plan/idle_joins.h"

namespace lockstep {

// Computes `root` from its scans, which are its inputs from left to right, with the reference's exact sequence of rows
// and watermarks at every node. With `has_native_stages`, stateless nodes and interval joins are native. All others
// use reference operators.
// The watermark changes have the scans of AppendJoinScans for `join_inputs`.
std::unique_ptr<SerialComputation> CreateSerialSubtree(
    const LogicalNodePtr& root, bool has_native_stages,
    const std::shared_ptr<PageAllocator>& pages = GetProcessPageAllocator(),
    std::span<const SkippableJoinInput> join_inputs = {});

// Whether such a subtree would need no reference operator.
bool HasOnlyNativeStages(const LogicalNode& root);

}  // namespace lockstep
