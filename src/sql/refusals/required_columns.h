#pragma once

#include <functional>
#include <set>

#include "sql/relation/dependence_prover.h"

namespace lockstep {

// Follows a query from its sink downwards, with the columns that Flink's optimizer keeps whatever it simplifies.
class RequiredColumnTracer {
 public:
  using RelationPredicate = std::function<bool(const Relation& relation)>;
  using Visitor = std::function<void(const Relation& relation, const std::set<int>& required_outputs)>;

  // `visit` gets each use of a relation for which `is_target` holds, which is no projection and no union.
  RequiredColumnTracer(RelationPredicate is_target, Visitor visit)
      : is_target_(std::move(is_target)), visit_(std::move(visit)) {}

  void TraceQuery(const Relation& query);

 private:
  bool ContainsTarget(const Relation& relation) const;
  void TraceValues(const Relation& relation, const Expressions& values);

  RelationPredicate is_target_;
  Visitor visit_;
  DependenceProver prover_;
};

// Both include the conditions that Flink can derive from filters, joins and constants.
DependenceProver::Rows DescribeOutputRows(const Relation& relation);
DependenceProver::Rows DescribeInputRows(const Relation& relation);

// Returns `values` over the input of the projection `relation`, without those that exceed a limit.
Expressions SubstituteProjection(const Expressions& values, const Relation& relation);

}  // namespace lockstep
