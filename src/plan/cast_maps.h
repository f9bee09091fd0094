#pragma once

#include "plan/logical_plan.h"

// The uses of a MAP that depend on the order which a cast below the node has given to its entries.
namespace lockstep {

// As DependsOnMapCastOrder, for an expression of `node`, which may be nullptr.
bool ListsCastMapOfInput(const ExpressionPtr& expression, const LogicalNode& node);

// Whether such a MAP is a key or a DISTINCT value of `node`, or is listed by its join condition.
bool ComparesCastMaps(const LogicalNode& node);

}  // namespace lockstep
