#pragma once

#include <memory>

#include "native/serial_operator.h"
#include "plan/logical_plan.h"

namespace lockstep {

// Runs the reference operators of a whole subtree. Its inputs are the outputs of the scans, from left to right.
// ProcessRow and ProcessWatermark return the exact number of rows that they add to the batch of the next FinishSteps.
std::unique_ptr<SerialComputation> CreateReferenceSubtree(const LogicalNodePtr& root);

}  // namespace lockstep
