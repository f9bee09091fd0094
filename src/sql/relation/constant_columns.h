#pragma once

#include <set>

#include "sql/relation/relation.h"

namespace lockstep {

// Whether `expression` reads no column outside `constant_columns`.
bool IsConstantExpression(const Expression& expression, const std::set<int>& constant_columns);

// Returns the columns of `relation` that Flink's planner may replace with a literal, because of the projections and
// conditions in it. The result can include other columns, so it cannot justify a substitution. `known_columns` are
// constant because of a condition above `relation`. A string literal of a select list is ignored, because a label in
// one input of a union does not make the other inputs constant.
std::set<int> FindPossiblyConstantColumns(const Relation& relation, std::set<int> known_columns = {});

}  // namespace lockstep
