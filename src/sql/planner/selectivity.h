#pragma once

#include "sql/relation/expression_rewrite.h"

// Flink's estimates of the share of rows that pass a filter, without statistics.
namespace lockstep {

double EstimateSelectivity(const Expression& conjunct);

// Flink has two estimators, and the operator below a filter selects one. For such a conjunct they disagree so much
// that moving the filter past a projection can look like the cheaper plan.
bool HasUnstableSelectivity(const ExpressionPtr& conjunct);

}  // namespace lockstep
