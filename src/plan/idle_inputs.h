#pragma once

#include "plan/logical_plan.h"

// As in Flink, an operator does not wait for an input all of whose tables are idle (docs/equality.md, "Idle tables").
namespace lockstep {

enum class IdleInputRule {
  kFollow,  // The inputs are scans, which follow the active tables, or they all become idle together.
  kSkip,    // The operator leaves idle inputs out of its watermark.
  // Flink would skip them, and the operator waits. A skipped row would be late for only some of its windows, which the
  // native aggregate cannot decide for rows that arrive in any order.
  kWait,
};

// `node` must be stateful.
IdleInputRule GetIdleInputRule(const LogicalNode& node);

}  // namespace lockstep
