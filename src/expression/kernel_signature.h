#pragma once

#include <string>
#include <vector>

#include "expression/expression.h"
#include "expression/kernel.h"

namespace lockstep {

struct FunctionCall;

// The data from which a kernel is created again, for a stored plan. It describes the call that selected the kernel,
// since the planner may have replaced that call's arguments afterwards.
struct KernelSignature {
  std::string function_name;
  DataType result_type;
  TimeZone time_zone;
  // Each is a literal or a placeholder with the argument's type. Those that a resolver adds as defaults are absent.
  std::vector<ExpressionPtr> parameters;
  std::vector<ExpressionPtr> field_expressions;  // See FunctionCall.
};

// Returns a kernel that computes as `kernel` does, and has the signature of `call`.
KernelPtr AttachSignature(KernelPtr kernel, FunctionCall call);

// `kernel` must be an Expression::kernel.
KernelSignature GetKernelSignature(const Kernel& kernel);

// Throws PlanError if this release has no such kernel.
KernelPtr CreateKernel(const KernelSignature& signature);

}  // namespace lockstep
