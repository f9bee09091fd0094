#pragma once

#include "sql/relation/relation.h"

namespace lockstep {

using ProjectionBuilder = std::function<RelationPtr(const ProjectRelation&, const RelationPtr& input, SqlLocation)>;

// Returns `project`, which reads the columns of `input` and then the terms of `over`, as Flink divides it: every
// subexpression without a term is computed below the operator, and so are the expressions of `over`. If it reads no
// term, there is no operator. `project_input` creates the projection of `input`.
RelationPtr MakeOverProjection(ProjectRelation project, OverRelation over, const RelationPtr& input,
                               SqlLocation location, const ProjectionBuilder& project_input);

// Throws PlanError if `values` read the terms, the columns from `first_term` on, only in branches that no row takes.
void RefuseUnreachableOverCalls(const Expressions& values, int first_term, SqlLocation location);

}  // namespace lockstep
