#pragma once

#include <memory>

#include "native/operator.h"
#include "plan/logical_plan.h"

namespace lockstep {

// Computes an UnnestNode. The copies of a row are adjacent and share its order key, so stable merges keep their order.
std::shared_ptr<const Transform> CreateUnnestTransform(const LogicalNode& node);

}  // namespace lockstep
