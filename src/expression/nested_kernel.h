#pragma once

#include <utility>

#include "expression/function_call.h"
#include "types/nested_column.h"

namespace lockstep {

// A function of nested values that has a loop over their child columns.
template <typename ColumnFunction>
class NestedKernel final : public Kernel {
 public:
  NestedKernel(KernelPtr definition, ColumnFunction evaluate_columns)
      : Kernel(definition->result_type(), definition->can_fail()),
        definition_(std::move(definition)),
        evaluate_columns_(std::move(evaluate_columns)) {}

  Value EvaluateRow(std::span<const Value> arguments) const override { return definition_->EvaluateRow(arguments); }

  ColumnPtr EvaluateColumns(std::span<const ColumnPtr> arguments, size_t row_count) const override {
    return arguments[0]->size() == row_count ? evaluate_columns_(arguments, result_type())
                                             : definition_->EvaluateColumns(arguments, row_count);
  }

 private:
  KernelPtr definition_;
  ColumnFunction evaluate_columns_;
};

// FunctionCall::Bind for `function`. Unless the first argument is a constant, `evaluate_columns(arguments, type)`
// returns the same results for whole columns.
template <typename Function, typename ColumnFunction>
ExpressionPtr BindNestedFunction(const FunctionCall& call, DataType type, Function function,
                                 ColumnFunction evaluate_columns) {
  return call.BindKernel(std::make_shared<NestedKernel<ColumnFunction>>(
      CreateTypedKernel(std::move(type), false, std::move(function)), std::move(evaluate_columns)));
}

}  // namespace lockstep
