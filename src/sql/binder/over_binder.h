#pragma once

#include <map>
#include <optional>
#include <string>

#include "sql/binder/expression_binder.h"

namespace lockstep {

// Collects the aggregates with OVER of one SELECT, in the sums and counts to which Flink expands them. Both arguments
// must outlive it. Methods throw PlanError.
class OverBinder {
 public:
  // Stands for the first term until the width of the input is known.
  static constexpr int kFirstTermColumn = 1 << 29;

  OverBinder(const SelectClause& select, const ExpressionBinder& binder) : select_(select), binder_(binder) {}

  // Returns the definition that the OVER of `call` is or names.
  const OverClause& ResolveWindow(const SyntaxExpression& call) const;

  // Returns the value of `call` over the columns of the terms.
  ExpressionPtr BindCall(const SyntaxExpression& call);

  // std::nullopt before the first call.
  const std::optional<OverRelation>& relation() const { return relation_; }
  SqlLocation location() const { return location_; }

 private:
  void BindWindow(const OverClause& window, SqlLocation location);
  ExpressionPtr BindLag(const SyntaxExpression& call);
  ExpressionPtr ExpandAggregate(const AggregateTerm& term);
  ExpressionPtr ExpandSum(const AggregateTerm& term, const ExpressionPtr& argument);
  ExpressionPtr ExpandVariance(const AggregateTerm& term);
  ExpressionPtr AddTerm(AggregateTerm term, AggregateFunction function, const ExpressionPtr& argument);

  const SelectClause& select_;
  const ExpressionBinder& binder_;
  std::optional<OverRelation> relation_;
  std::string window_identity_;
  std::map<std::string, int> term_indexes_;
  SqlLocation location_;
};

}  // namespace lockstep
