#pragma once

#include <memory>

#include "native/operator.h"
#include "plan/logical_plan.h"

namespace lockstep {

// Computes an OverAggregateNode from ordered input. Over a bounded frame its rows have watermarks, like those of
// CreateKeepFirstOperator, and Process may emit results that precede its rows.
std::unique_ptr<Operator> CreateOverOperator(const LogicalNode& node, bool emits_sort_keys);

}  // namespace lockstep
