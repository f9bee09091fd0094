#pragma once

#include "native/operator.h"
#include "plan/logical_plan.h"

namespace lockstep {

// Computes a WindowJoinNode. Each input is distributed by GetDistributionKey, and must be ordered if `emits_sort_keys`.
// A semi or anti join may evaluate its residual condition beyond a row's first match, so that must be unable to fail.
OperatorFactory CompileWindowJoinOperator(const LogicalNode& node, bool emits_sort_keys);

}  // namespace lockstep
