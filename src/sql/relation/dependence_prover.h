#pragma once

#include <set>

#include "sql/relation/relation.h"

namespace lockstep {

// Proves that no simplification can remove a column from an expression, by finding two rows that differ only in that
// column and give different results. It interprets what Flink's simplifier understands: connectives, CASE, COALESCE,
// comparisons, tests for NULL and declared nullability. Any other call is an arbitrary function of its arguments.
//
// The search is deterministic and bounded, so a column can lack a proof although the result depends on it. An instance
// serves one query, whose searches share its budget.
class DependenceProver {
 public:
  // The rows over which an expression is evaluated.
  struct Rows {
    RelationColumns columns;
    Expressions facts;  // They hold for every row.
  };

  // Returns the columns on which one of `values` depends. Write a condition as MakeCondition.
  std::set<int> FindRequiredColumns(const Expressions& values, const Rows& rows);

  // Returns the columns that an inner join on `conjuncts` requires even after it has moved all that it can into filters
  // of its inputs.
  std::set<int> FindComparedColumns(const Expressions& conjuncts, const Rows& rows, int left_column_count);

 private:
  int64_t remaining_step_count_ = 50'000'000;
};

// Returns the value that tells whether a row passes `conjuncts`.
ExpressionPtr MakeCondition(const Expressions& conjuncts);

// Whether Flink's type of `value` over `columns` is NOT NULL.
bool IsDeclaredNotNull(const Expression& value, const RelationColumns& columns);

// Returns the columns that `facts` restrict to one value.
std::set<int> FindFixedColumns(const Expressions& facts);

}  // namespace lockstep
