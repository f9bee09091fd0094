#pragma once

#include <functional>
#include <utility>

#include "expression/function_call.h"

namespace lockstep {

// Returns a column of `type` with the results for whole columns. The first argument is not a constant.
using ColumnLoop = std::function<ColumnPtr(std::span<const ColumnPtr> arguments, const DataType& type)>;

// Returns a kernel with the results of `definition` that uses `loop` where it applies.
KernelPtr AddColumnLoop(KernelPtr definition, ColumnLoop loop);

// FunctionCall::Bind for `function`, with AddColumnLoop.
template <typename Function>
ExpressionPtr BindWithColumnLoop(const FunctionCall& call, DataType type, Function function, ColumnLoop loop) {
  return call.BindKernel(
      AddColumnLoop(CreateTypedKernel(std::move(type), false, std::move(function)), std::move(loop)));
}

}  // namespace lockstep
