#pragma once

#include <string>
#include <vector>

#include "sql/relation/relation.h"

namespace lockstep {

// A node seen as a Calc over `input`, which is no Calc. A node of another kind is its own input.
struct CalcView {
  LogicalNodePtr input;
  ExpressionPtr filter;
  Expressions projections;
};

CalcView ViewAsCalc(const LogicalNodePtr& node);

// Returns references to all columns of `node`.
Expressions MakeReferences(const LogicalNode& node);

// Returns a node that filters and projects `input`. It is merged into `input` if that is a Calc, and omitted if it
// would change nothing. `filter` may be nullptr. Where `names` has no name, a column keeps its own.
LogicalNodePtr MakeCalc(const LogicalNodePtr& input, const ExpressionPtr& filter, const Expressions& projections,
                        const std::vector<std::string>& names, SqlLocation location);

}  // namespace lockstep
