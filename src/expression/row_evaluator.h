#pragma once

#include <functional>

#include "expression/expression.h"

namespace lockstep {

// Computes an expression for one row. Thread-safe. Throws JobError where Flink fails the job.
using RowEvaluator = std::function<Value(const Row& row)>;

RowEvaluator CompileRowEvaluator(const ExpressionPtr& expression);

}  // namespace lockstep
