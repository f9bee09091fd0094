#include "expression/kernel_signature.h"

#include <algorithm>

#include "expression/element_encoding.h"
#include "expression/field_lengths.h"
#include "expression/function_registry.h"
#include "expression/functions/floating_point_predicates.h"
#include "expression/unnest_arrays.h"

namespace lockstep {
namespace {

class BoundKernel final : public Kernel {
 public:
  BoundKernel(KernelPtr kernel, FunctionCall call)
      : Kernel(kernel->result_type(), kernel->can_fail()), kernel_(std::move(kernel)), call_(std::move(call)) {}

  const FunctionCall& call() const { return call_; }

  Value EvaluateRow(std::span<const Value> arguments) const override { return kernel_->EvaluateRow(arguments); }

  ColumnPtr EvaluateColumns(std::span<const ColumnPtr> arguments, size_t row_count) const override {
    return kernel_->EvaluateColumns(arguments, row_count);
  }

 private:
  KernelPtr kernel_;
  FunctionCall call_;
};

// Keeps all that a resolver may select a kernel by: the argument's type, its value if it is a literal, whether it is a
// JSON constructor or the text of an exact number below a CAST, and whether it repeats a floating-point first argument.
ExpressionPtr CreateParameter(const FunctionCall& call, int index) {
  const Expression& argument = *call.arguments[index];
  if (call.IsLiteral(index)) return call.arguments[index];
  if (ProducesRawJson(argument)) {
    return std::make_shared<Expression>(
        Expression{.kind = Expression::Kind::kCall, .type = argument.type, .function_name = argument.function_name});
  }
  if (const Expression* number = call.name == "CAST" ? FindPrintedNumber(argument) : nullptr)
    return MakeCast(MakeColumnReference(index, number->type), argument.type);
  const bool repeats_first =
      index == 1 && argument.type.IsFloatingPoint() && ToString(argument) == ToString(*call.arguments[0]);
  return MakeColumnReference(repeats_first ? 0 : index, argument.type, argument.is_serialized);
}

ExpressionPtr ResolveStoredCast(FunctionCall& call) { return BindCast(call, call.stored_type.value()); }

// The calls that SQL cannot write as a function.
const FunctionRegistry& GetInternalFunctions() {
  static const FunctionRegistry kFunctions = {
      {"CAST", ResolveStoredCast},
      {"TRY_CAST", ResolveStoredCast},
      {"= BITS", BindZeroBitsTest},
      {"<> BITS", BindZeroBitsTest},
      {"REQUIRE_NOT_NULL", BindOverflowCheck},
      {"$DECODE_ARRAY", [](FunctionCall& call) { return BindArrayDecoding(call, call.stored_type.value()); }},
      {"$ENCODE_ELEMENT", BindElementEncoding},
      {"$FIT_LENGTHS", BindFieldLengths},
      {"$ORDINALS", BindOrdinalArray},
      {"$SKIP_NULL_ROWS", BindNullRowSkipping},
  };
  return kFunctions;
}

}  // namespace

KernelPtr AttachSignature(KernelPtr kernel, FunctionCall call) {
  return std::make_shared<BoundKernel>(std::move(kernel), std::move(call));
}

KernelSignature GetKernelSignature(const Kernel& kernel) {
  const FunctionCall& call = dynamic_cast<const BoundKernel&>(kernel).call();
  KernelSignature signature{call.name, kernel.result_type(), call.time_zone, {}, call.field_expressions};
  for (int index = 0; index < std::ssize(call.arguments) - call.default_count; ++index)
    signature.parameters.push_back(CreateParameter(call, index));
  return signature;
}

KernelPtr CreateKernel(const KernelSignature& signature) {
  const std::string& name = signature.function_name;
  const FunctionRegistry& functions =
      GetInternalFunctions().contains(name) ? GetInternalFunctions() : GetFunctionRegistry();
  const auto function = functions.find(name);
  if (function == functions.end()) throw PlanError("the stored plan calls {}, which this release lacks", name);
  FunctionCall call{.name = name,
                    .arguments = signature.parameters,
                    .time_zone = signature.time_zone,
                    .field_expressions = signature.field_expressions,
                    .stored_type = signature.result_type};
  const ExpressionPtr bound = function->second(call);
  // A resolver must bind the arguments that it has bound before as they are.
  const bool is_same_call =
      bound && bound->kernel && bound->function_name == name && bound->type == signature.result_type &&
      std::ranges::mismatch(signature.parameters, bound->arguments).in1 == signature.parameters.end();
  if (!is_same_call) {
    const Expression stored{.kind = Expression::Kind::kCall, .function_name = name, .arguments = signature.parameters};
    throw PlanError("the stored call {} of type {} resolves to {}", ToString(stored), signature.result_type.ToString(),
                    bound ? ToString(*bound) : "no kernel");
  }
  return bound->kernel;
}

}  // namespace lockstep
