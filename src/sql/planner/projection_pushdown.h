#pragma once

#include "sql/relation/relation.h"

// Moves computed values as far down as Flink does, where that changes a result. PushFilters calls these on its way up.
namespace lockstep {

// Returns the projection of `relation` if Flink merges it with one above. A watermark separates the two.
const ProjectRelation* FindMergeableProjection(const Relation& relation);

// Flink simplifies a projection or the arguments of an aggregate after it has merged the projections below them.
RelationPtr MakeSimplifiedRelation(RelationOperation operation, const RelationPtr& input, SqlLocation location);

// Flink projects before a UNION ALL serializes the rows, which drops digits of timestamps and changes string order.
RelationPtr ProjectBelowUnions(const ProjectRelation& project, const RelationPtr& input, SqlLocation location);

// Flink computes the arguments of an aggregate in each branch of a UNION ALL. A comparison of two columns that one
// branch fills with the same value becomes a constant there, which changes its result for NaN, and a cast to a length
// may be omitted. Moves such arguments of `aggregate` into columns of the result.
RelationPtr ComputeArgumentsBelowUnion(RelationOperation& aggregate, const RelationPtr& input, SqlLocation location);

// Flink computes the keys of a join in its inputs. Repeats that for a key of `side` whose cast a union then omits.
RelationPtr ComputeKeysBelowUnion(const RelationPtr& relation, size_t side = 0);

}  // namespace lockstep
