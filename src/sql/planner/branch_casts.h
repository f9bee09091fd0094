#pragma once

#include "sql/relation/relation.h"

namespace lockstep {

// Returns `values`, which move below a UNION ALL, without the casts to VARCHAR(n) or CHAR(n) that Flink omits in
// `branch` because the column is declared to fit there.
Expressions OmitBranchCasts(Expressions values, const Relation& branch);

// Whether Flink omits such a cast of `value` if it moves the value through the projections and filters at the top of
// `relation`.
bool LosesCastInBranch(const ExpressionPtr& value, const Relation& relation);

}  // namespace lockstep
