#pragma once

#include "native/operator.h"
#include "plan/logical_plan.h"

namespace lockstep {

// SESSION without an aggregate: emits the rows of each session in canonical order, with the window columns. `node` is a
// WindowAssignNode whose windows always fire by ascending end, and its input must arrive in canonical order with order
// keys.
OperatorFactory CompileSessionAssignOperator(const LogicalNode& node, bool emits_sort_keys);

}  // namespace lockstep
