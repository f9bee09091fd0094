#pragma once

#include <memory>
#include <vector>

#include "expression/expression.h"
#include "native/operator.h"

namespace lockstep {

// As CreateCalcTransform, for results of a stateful operator. The FailingResultScope decides about a row that fails.
std::shared_ptr<const Transform> CreateResultCalcTransform(const ExpressionPtr& filter,
                                                           const std::vector<ExpressionPtr>& projections);

}  // namespace lockstep
