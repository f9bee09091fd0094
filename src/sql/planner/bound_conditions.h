#pragma once

#include "sql/relation/relation.h"

// Flink's aggregate assigns the windows itself only if no expression between the two reads a window column.
namespace lockstep {

// Returns the window of which `expression` reads a column, if only projections and filters lie between them.
const WindowRelation* FindReadWindow(const Expression& expression, const Relation& input);

// Returns the window below the aggregate `relation` if the result depends on who assigns it, or else nullptr.
const Relation* FindSlicingWindow(const Relation& relation);

// Between such a window and its aggregate, evaluates the tests for NULL that Flink decides by a NOT NULL type, and the
// connectives that they or literals decide.
RelationPtr FoldBoundConditions(const RelationPtr& relation);

}  // namespace lockstep
