#pragma once

#include <memory>

#include "native/operator.h"
#include "plan/logical_plan.h"

namespace lockstep {

// Runs the reference operator of a stateless node with one input.
std::shared_ptr<const Transform> CreateReferenceTransform(const LogicalNodePtr& node);

// Runs the reference operator of a stateful node, other than a serial join, as one shard. Its inputs are
// distributed by GetKeyColumns. Rows that have watermarks must arrive by ascending watermark, across calls and inputs.
std::unique_ptr<Operator> CreateReferenceOperator(const LogicalNodePtr& node, bool emits_sort_keys);

}  // namespace lockstep
