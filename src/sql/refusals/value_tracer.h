#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "sql/refusals/refusal_rules.h"

namespace lockstep {

// Derives a Trait for each expression and column of a relation, from the scans upwards, for a rule that follows values
// through subqueries and operators. `Trait{}` describes an unremarkable value, and `Trait::Merge` adds another input of
// a union. An instance traces one query.
template <typename Trait>
class ValueTracer {
 public:
  virtual ~ValueTracer() = default;

  Refusals FindRefusals(const Relation& query) {
    TraceRelation(query, /*feeds_operator=*/false);
    return std::move(refusals_);
  }

 protected:
  using Traits = std::vector<Trait>;

  virtual Trait DeriveScanColumn(const ScanRelation& /*scan*/, int /*column*/) { return {}; }
  virtual Trait DeriveWindowColumn(const WindowRelation& /*window*/) { return {}; }
  // Also for a literal.
  virtual Trait DeriveCall(const Expression& call, const Traits& arguments) = 0;
  virtual Trait DeriveTerm(const AggregateTerm& /*term*/, const Trait& /*argument*/, const Trait& /*filter*/) {
    return {};
  }
  // Visits each whole expression other than the conjuncts of filters and joins.
  virtual void VisitResult(const Expression& /*result*/, const Trait& /*trait*/) {}
  virtual void AdjustOutput(int /*column*/, Trait& /*trait*/) {}

  // These describe the expression or term that is being visited.
  const Relation& relation() const { return *relation_; }
  bool feeds_operator() const { return feeds_operator_; }  // Other than a projection, a filter or a union.
  SqlLocation location() const { return location_; }

  // Only a query's first refusal by a rule is kept.
  void AddRefusal(Refusal refusal) {
    if (refusals_.empty()) refusals_.push_back(std::move(refusal));
  }

  static Trait MergeTraits(const Traits& traits) {
    Trait merged;
    for (const Trait& trait : traits) merged.Merge(trait);
    return merged;
  }

 private:
  Trait TraceExpression(const Expression& expression, const Traits& columns, SqlLocation location) {
    if (expression.call_location.line != 0) location = expression.call_location;
    Traits arguments;
    for (const ExpressionPtr& argument : expression.arguments)
      arguments.push_back(TraceExpression(*argument, columns, location));
    location_ = location;
    return IsColumn(expression) ? columns.at(expression.column_index) : DeriveCall(expression, arguments);
  }

  Trait TraceResult(const ExpressionPtr& result, const Traits& columns) {
    if (!result) return {};
    Trait trait = TraceExpression(*result, columns, relation_->location);
    VisitResult(*result, trait);
    return trait;
  }

  void TraceTerms(const std::vector<AggregateTerm>& terms, const Traits& columns, Traits& outputs) {
    for (const AggregateTerm& term : terms) {
      const Trait argument = TraceResult(term.argument, columns);
      const Trait filter = TraceResult(term.filter, columns);
      location_ = term.location;
      outputs.push_back(DeriveTerm(term, argument, filter));
    }
  }

  // Returns the traits of the first outputs of `relation_`, from those of its concatenated inputs.
  template <typename Operation>
  Traits TraceOperation(const Operation& operation, const Traits& columns) {
    Traits outputs = columns;
    if constexpr (std::is_same_v<Operation, ScanRelation>) {
      for (int column = 0; column < relation_->column_count(); ++column)
        outputs.push_back(DeriveScanColumn(operation, column));
    } else if constexpr (std::is_same_v<Operation, ProjectRelation>) {
      outputs.clear();
      for (const ExpressionPtr& output : operation.expressions) outputs.push_back(TraceResult(output, columns));
    } else if constexpr (std::is_same_v<Operation, AggregateRelation>) {
      outputs.clear();
      for (const ExpressionPtr& key : operation.keys) outputs.push_back(TraceResult(key, columns));
    } else if constexpr (std::is_same_v<Operation, RankRelation>) {
      for (const ExpressionPtr& key : operation.keys) TraceResult(key, columns);
      for (const RankKey& key : operation.order) TraceResult(key.expression, columns);
    } else if constexpr (std::is_same_v<Operation, UnionRelation>) {
      for (size_t index = 0; index < columns.size(); ++index)
        outputs[index % relation_->columns.size()].Merge(columns[index]);
    } else if constexpr (std::is_same_v<Operation, WindowRelation>) {
      outputs.resize(relation_->columns.size(), DeriveWindowColumn(operation));
    } else if constexpr (requires { operation.conjuncts; }) {
      for (const ExpressionPtr& conjunct : operation.conjuncts)
        TraceExpression(*conjunct, columns, relation_->location);
    }
    if constexpr (requires { operation.terms; }) TraceTerms(operation.terms, columns, outputs);
    return outputs;
  }

  Traits TraceRelation(const Relation& relation, bool feeds_operator) {
    const RelationOperation& operation = relation.operation;
    feeds_operator |= !std::holds_alternative<ProjectRelation>(operation) &&
                      !std::holds_alternative<FilterRelation>(operation) &&
                      !std::holds_alternative<UnionRelation>(operation);
    Traits columns;
    for (const RelationPtr& input : relation.inputs)
      std::ranges::move(TraceRelation(*input, feeds_operator), std::back_inserter(columns));
    relation_ = &relation;
    feeds_operator_ = feeds_operator;
    Traits outputs = std::visit([&](const auto& typed) { return TraceOperation(typed, columns); }, operation);
    outputs.resize(relation.columns.size());
    for (int column = 0; column < relation.column_count(); ++column) AdjustOutput(column, outputs[column]);
    return outputs;
  }

  const Relation* relation_ = nullptr;
  bool feeds_operator_ = false;
  SqlLocation location_;
  Refusals refusals_;
};

}  // namespace lockstep
