#pragma once

#include <vector>

#include "sql/relation/relation.h"

// Flink's planner may rewrite all calls of an aggregate at once: a variance and AVG to SUM and COUNT, and SUM to $SUM0
// and COUNT. It may do so twice. The forms differ in overflow, FLOAT rounding and the sign of zero.
namespace lockstep {

// One form of an aggregate: its calls, and its original outputs as expressions over the keys and those calls.
struct AggregateForm {
  std::vector<AggregateTerm> terms;
  Expressions outputs;
};

// The cost of a form depends on Flink's nullability of every argument. Its execution uses that nullability only for the
// calls whose value depends on the form, so that the others keep the accumulators of saved plans.
enum class FormPurpose { kCostEstimate, kExecution };

// The nullability of the argument of a DECIMAL sum that may overflow: Flink's, or the one in saved plans. With
// kSavedInCosts, the cost estimate also has the nullability of the execution, as up to release 0.2.0.
enum class WideSumNullability { kExact, kSaved, kSavedInCosts };

// Returns the written form of `relation`, which is an aggregate, and then the result of each rewrite.
std::vector<AggregateForm> ListAggregateForms(const Relation& relation, FormPurpose purpose,
                                              WideSumNullability wide_sums);

// Returns a form that computes the first of `candidates`, and fails the job at a value that differs in another.
AggregateForm CombineAggregateForms(const AggregateRelation& aggregate, const std::vector<AggregateForm>& candidates);

}  // namespace lockstep
