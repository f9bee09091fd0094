#pragma once

#include "plan/logical_plan.h"
#include "sql/relation/relation.h"

// The regular joins whose rows depend on Flink's choice of a state layout. Each function throws PlanError.
namespace lockstep {

// If an input has a unique key, Flink keeps only the last row of each value, and nothing enforces that of a file.
void RefuseUnenforcedKeys(const Relation& join_input, SqlLocation location);

// Checks each regular join of the plan, once it has its TTL.
void ValidateRegularJoins(const LogicalNode& root);

// Whether `relation` is a regular join of the plan `node` whose input `side` has a TTL. It does not throw.
bool HasJoinTtl(const Relation& relation, const LogicalNode& node, size_t side);

// Refuses the aggregates above a join with a TTL for which Flink prunes other columns. `root` is the plan of
// `relation`.
void RefuseUncertainColumnUses(const Relation& relation, const LogicalNode& root);

}  // namespace lockstep
