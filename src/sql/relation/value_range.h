#pragma once

#include "sql/relation/expression_rewrite.h"

namespace lockstep {

enum class AdmittedValues { kNone, kOne, kMany };

// Returns the operand that `term` compares with constants, as in `x < 1` or `x NOT IN (1, 2)`, or nullptr.
ExpressionPtr FindComparedOperand(const Expression& term);

// Returns how many values of `operand` satisfy `conjuncts`, judged only by their comparisons of it with constants. As
// in Flink, there is a value between any two constants. For kOne, sets `only_value` to that constant.
AdmittedValues CountAdmittedValues(const Expressions& conjuncts, const Expression& operand,
                                   ExpressionPtr* only_value = nullptr);

// Returns the column of which the comparison `term` admits one value, or -1.
int FindFixedColumn(const Expression& term);

}  // namespace lockstep
