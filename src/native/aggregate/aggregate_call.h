#pragma once

#include <span>
#include <string>
#include <vector>

#include "native/aggregate/accumulator.h"
#include "plan/logical_plan.h"

// How an aggregate function is computed from accumulators.
namespace lockstep {

// Returns the accumulators that `call` needs. `argument_type` is ignored for COUNT(*).
std::vector<AccumulatorSpec> ListAccumulators(const AggregateCall& call, const DataType& argument_type);

// Returns the call's results from the partials of the accumulators that ListAccumulators returned.
// Not for a call that needs distinct values.
ColumnPtr ComputeCallResults(const AggregateCall& call, std::span<const ColumnPtr> partials);

// Whether the call's only accumulator is a set, from which a DistinctReducer computes its result.
bool NeedsDistinctValues(const AggregateCall& call);

}  // namespace lockstep
