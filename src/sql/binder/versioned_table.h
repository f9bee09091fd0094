#pragma once

#include "sql/relation/relation.h"

namespace lockstep {

// Returns the temporal join of `left` with the versions of `right` at `as_of_time`. The result has the columns of both.
// Throws PlanError unless `right` is a table with a primary key and a watermark, a deduplication by event time, or a
// projection of either.
RelationPtr MakeTemporalJoin(JoinRelation join, const RelationPtr& left, const RelationPtr& right,
                             const ExpressionPtr& as_of_time, SqlLocation location);

}  // namespace lockstep
