#pragma once

#include "sql/relation/relation.h"

namespace lockstep {

// Whether the constants or equal operands in `condition` show that it is FALSE or NULL.
bool IsNeverTrue(const ExpressionPtr& condition);

// Returns what `conjuncts` and the constants among `outputs` say about these outputs.
Expressions ForwardConjuncts(const Expressions& conjuncts, const Expressions& outputs);

// Returns conditions that hold for every row of `relation`, from its filters and constant columns.
Expressions CollectKnownConjuncts(const Relation& relation);

// Whether no row can satisfy all of `conjuncts`, as far as a constant or two of them show it.
bool HasContradiction(const Expressions& conjuncts);

// Also includes the contradictions that Flink finds after NormalizeCondition over `columns`.
bool HasNormalizedContradiction(const Expressions& conjuncts, const RelationColumns& columns);

// Whether two comparisons among `disjuncts` together accept every value of their operand other than NULL.
bool CoversAllValues(const Expressions& disjuncts);

}  // namespace lockstep
