#pragma once

#include <memory>

#include "native/serial_operator.h"
#include "plan/logical_plan.h"

namespace lockstep {

// Whether `node` is an interval join each of whose inputs has exactly one scan.
bool CanCreateDerivedIntervalJoin(const LogicalNode& node);

// Computes what CreateReferenceSubtree(root) does, with the same inputs. Only the join's two inputs run on reference
// operators; the join is native.
std::unique_ptr<SerialComputation> CreateDerivedIntervalJoin(const LogicalNode& root);

}  // namespace lockstep
