#pragma once

#include <span>
#include <vector>

#include "native/aggregate/combiner.h"
#include "physical/aggregate_columns.h"

namespace lockstep {

// Divides order-insensitive aggregates with one grouping signature into the sets that share a combiner.
std::vector<std::vector<const BoundAggregate*>> GroupByCombiner(std::span<const BoundAggregate* const> aggregates);

// Plans the combiner of one such set, whose output i belongs to aggregates[i], and adds its input to `columns`.
CombinerPlan PlanCombiner(std::span<const BoundAggregate* const> aggregates, AggregateColumns& columns);

}  // namespace lockstep
