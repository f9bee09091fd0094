#pragma once

#include "sql/binder/scope.h"

namespace lockstep {

// Binds a join of `left` whose right side is an UnnestFunction. `scope` has the names of `left`, and gains those of the
// elements. Throws PlanError.
RelationPtr BindUnnest(const JoinedTable& join, const RelationPtr& left, const TimeZone& time_zone, Scope& scope);

}  // namespace lockstep
