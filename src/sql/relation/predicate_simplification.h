#pragma once

#include <functional>

#include "sql/relation/expression_rewrite.h"

namespace lockstep {

using ColumnPredicate = std::function<bool(int column)>;

// Repeats the simplifications of Flink's planner that change results for NULL, NaN or a DECIMAL overflow, after a
// substitution has put new operands into `expression`. A comparison of a value with itself becomes a test for NULL.
ExpressionPtr SimplifyPredicates(const ExpressionPtr& expression);

// The same for a condition, where NULL counts as FALSE. Comparing a column for which `ignores_null` holds with itself
// gives a constant.
ExpressionPtr SimplifyCondition(const ExpressionPtr& condition, const ColumnPredicate& ignores_null = nullptr);

// Whether SimplifyPredicates could change `expression` after some substitution.
bool ContainsPredicate(const Expression& expression);

bool IsComparison(const Expression& expression);

// Whether `expression` is `x IS [NOT] DISTINCT FROM x`.
bool IsSelfDistinctnessTest(const Expression& expression);

}  // namespace lockstep
