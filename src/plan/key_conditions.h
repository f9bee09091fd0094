#pragma once

#include <cstdint>
#include <utility>

#include "plan/logical_plan.h"

// A key condition is a conjunct of a filter directly below a window aggregate that depends only on the grouping keys
// and the window. The planner moves such a HAVING condition there. It keeps or drops whole groups.
namespace lockstep {

// Selects among the candidates of a traversal by the bits of `mask`, from the lowest. The mask -1 selects all.
struct MaskSelector {
  bool SelectNext() {
    ++candidate_count;
    return (std::exchange(mask, mask >> 1) & 1) != 0;
  }

  int32_t mask = 0;
  int candidate_count = 0;
};

// Returns the key conditions of `node` and of the aggregates below it over its output, or nullptr if it is no aggregate
// or has none.
ExpressionPtr LiftKeyConditions(const LogicalNode& node);

// Moves each selected key condition above its aggregate, where it may be a candidate of the next aggregate. Appends
// them to `hoisted_conditions`, if given.
LogicalNodePtr HoistKeyConditions(const LogicalNodePtr& root, MaskSelector& selector,
                                  std::vector<ExpressionPtr>* hoisted_conditions = nullptr);

// Returns `expression` over a row that starts with `keys`, or nullptr if it depends on more than those. A key may be
// nullptr.
ExpressionPtr ExpressByKeys(const ExpressionPtr& expression, const std::vector<ExpressionPtr>& keys);

// Returns `node` itself if `condition` is nullptr.
LogicalNodePtr FilterOutput(const LogicalNodePtr& node, ExpressionPtr condition);

}  // namespace lockstep
