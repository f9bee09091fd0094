#pragma once

#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "sql/binder/key_syntax.h"
#include "sql/binder/window_binder.h"

namespace lockstep {

// Binds the GROUP BY clause and the aggregates of one SELECT. Methods throw PlanError.
//
// The clauses above the aggregate are first bound over the input row, where BindTerm gives each aggregate an additional
// column. RewriteExpression then maps them to the output of CreateRelation: the keys, followed by those columns.
class GroupingBinder {
 public:
  // `scope` names the columns of `input`, and must outlive the binder.
  GroupingBinder(const SelectClause& select, RelationPtr input, const Scope& scope, const TimeZone& time_zone);

  // Binds an aggregate, GROUPING, an auxiliary function such as TUMBLE_END, or a key of one of several grouping sets.
  // Returns nullptr for anything else. `caller` is the binder of the clause.
  ExpressionPtr BindTerm(const SyntaxExpression& syntax, const ExpressionBinder& caller);

  // Whether the SELECT aggregates. Known once all its clauses are bound.
  bool IsAggregating() const { return !key_sets_.empty() || !terms_.empty(); }

  RelationPtr CreateRelation() const;

  // Keeps the columns from `first_foreign_column` on, which belong to the caller.
  ExpressionPtr RewriteExpression(const ExpressionPtr& expression, int first_foreign_column,
                                  SqlLocation location) const;

 private:
  struct WindowColumn {
    int index = 0;
  };
  struct GroupingMask {
    std::vector<int> key_indexes;
  };
  struct OptionalKey {
    int key_index = 0;
  };
  using Term = std::variant<AggregateTerm, WindowColumn, GroupingMask, OptionalKey>;

  bool MatchesLegacyWindow(const LegacyWindow& other) const;
  ExpressionPtr AddTerm(Term term, const std::string& identity, DataType type);
  ExpressionPtr BindGroupingCall(const SyntaxExpression& call);
  ExpressionPtr BindOptionalKey(const SyntaxExpression& syntax, const ExpressionBinder& caller);
  bool IsInEverySet(int key_index) const;
  bool ReadsOptionalKey(const SyntaxExpression& syntax) const;
  bool IsComputableInEverySet(const SyntaxExpression& syntax) const;
  bool IsRedundantKey(const SyntaxExpression& syntax) const;
  int FindEquivalentKey(const SyntaxExpression& syntax) const;
  RelationPtr CreateAggregate(const std::vector<int>& key_indexes) const;

  RelationPtr input_;
  ExpressionBinder binder_;
  SqlLocation location_;
  AggregateRelation hinted_aggregate_;
  ExpressionSet keys_;
  KeySyntaxIndex key_syntax_{binder_};
  std::vector<std::vector<int>> key_sets_;  // Sorted indexes into keys_.
  std::optional<LegacyWindow> legacy_window_;
  std::vector<Term> terms_;
  std::map<std::string, int> term_indexes_;
};

// Returns an aggregate that has only the hints of `select`.
AggregateRelation BindAggregateHints(const SelectClause& select, const Scope& scope);

}  // namespace lockstep
