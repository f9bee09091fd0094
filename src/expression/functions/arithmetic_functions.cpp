#include <algorithm>

#include "expression/function_registry.h"
#include "expression/functions/temporal_arithmetic.h"
#include "expression/numeric_conversion.h"

// + - * / % and negation.
namespace lockstep {
namespace {

constexpr int kMinAdjustedScale = 6;

// Above 38 digits, Flink gives up fraction digits to keep the integer digits.
DataType AdjustDecimalType(int precision, int scale) {
  if (precision <= kMaxDecimalPrecision) return {TypeKind::kDecimal, precision, scale};
  return {TypeKind::kDecimal, kMaxDecimalPrecision,
          std::max(kMaxDecimalPrecision - (precision - scale), std::min(scale, kMinAdjustedScale))};
}

bool CanDivideByZero(const FunctionCall& call) {
  const Value* divisor = call.FindConstant(1);
  return divisor == nullptr || LoadArgument<Int128>(*divisor) == 0;
}

// Binds one of the general operations of decimal.h, which round and check for overflow.
template <auto Operation>
ExpressionPtr BindDecimalOperation(const FunctionCall& call, const DataType& type, bool can_fail, int right_sign = 1) {
  return call.Bind(
      type,
      [left_scale = call.GetType(0).scale, right_scale = call.GetType(1).scale, precision = type.precision,
       scale = type.scale, right_sign](Int128 left, Int128 right) {
        return Operation(left, left_scale, right_sign * right, right_scale, precision, scale);
      },
      can_fail);
}

// Binds an operation whose `type` holds every result exactly. `create_function` takes the parameter and the result
// type.
template <typename CreateFunction>
ExpressionPtr BindExactOperation(const FunctionCall& call, const DataType& type, CreateFunction create_function) {
  if (GetStorage(type) == Storage::kInt64)
    return call.Bind(type, create_function.template operator()<int64_t, int64_t>());
  if (GetStorage(call.GetType(0)) == Storage::kInt64 && GetStorage(call.GetType(1)) == Storage::kInt64) {
    return call.Bind(type, create_function.template operator()<int64_t, Int128>());
  }
  return call.Bind(type, create_function.template operator()<Int128, Int128>());
}

ExpressionPtr ResolveDecimalSum(const FunctionCall& call, const DataType& left_type, const DataType& right_type) {
  const int right_sign = call.name == "-" ? -1 : 1;
  const int scale = std::max(left_type.scale, right_type.scale);
  const int precision =
      std::max(left_type.precision - left_type.scale, right_type.precision - right_type.scale) + scale + 1;
  const DataType type = AdjustDecimalType(precision, scale);
  if (precision > kMaxDecimalPrecision) return BindDecimalOperation<AddDecimals>(call, type, false, right_sign);
  return BindExactOperation(call, type, [&]<typename Parameter, typename Result>() {
    const auto left_factor = static_cast<Result>(GetPowerOfTen(scale - left_type.scale));
    const auto right_factor = static_cast<Result>(GetPowerOfTen(scale - right_type.scale) * right_sign);
    return [=](Parameter left, Parameter right) { return left * left_factor + right * right_factor; };
  });
}

ExpressionPtr ResolveDecimalProduct(const FunctionCall& call, const DataType& left_type, const DataType& right_type) {
  const int precision = left_type.precision + right_type.precision + 1;
  const DataType type = AdjustDecimalType(precision, left_type.scale + right_type.scale);
  if (precision > kMaxDecimalPrecision) return BindDecimalOperation<MultiplyDecimals>(call, type, false);
  return BindExactOperation(call, type, []<typename Parameter, typename Result>() {
    return [](Parameter left, Parameter right) { return Result{left} * right; };
  });
}

ExpressionPtr ResolveDecimalArithmetic(const FunctionCall& call) {
  const DataType left = ToDecimalType(call.GetType(0));
  const DataType right = ToDecimalType(call.GetType(1));
  if (call.name == "*") return ResolveDecimalProduct(call, left, right);
  if (call.name != "/") return ResolveDecimalSum(call, left, right);
  const int scale = std::max(kMinAdjustedScale, left.scale + right.precision + 1);
  const DataType type = AdjustDecimalType(left.precision - left.scale + right.scale + scale, scale);
  return BindDecimalOperation<DivideDecimals>(call, type, CanDivideByZero(call));
}

void RequireNonzeroDivisor(int64_t divisor) {
  if (divisor == 0) [[unlikely]]
    throw JobError("division by zero");
}

template <typename Integer>
ExpressionPtr BindIntegerArithmetic(const FunctionCall& call, const DataType& type) {
  const auto bind = [&]<auto Operation>() {
    return call.Bind(
        type, [](int64_t left, int64_t right) -> int64_t { return static_cast<Integer>(Operation(left, right)); });
  };
  if (call.name == "+") return bind.template operator()<AddWrapping>();
  if (call.name == "-") return bind.template operator()<SubtractWrapping>();
  if (call.name == "*") return bind.template operator()<MultiplyWrapping>();
  const auto divide = [](int64_t left, int64_t right) -> int64_t {
    RequireNonzeroDivisor(right);
    return static_cast<Integer>(right == -1 ? SubtractWrapping(0, left) : left / right);
  };
  return call.Bind(type, divide, CanDivideByZero(call));
}

template <typename Float>
ExpressionPtr BindFloatingPointArithmetic(const FunctionCall& call, const DataType& type) {
  const auto bind = [&](auto operation) {
    return call.Bind(type, [operation](double left, double right) -> double { return operation(left, right); });
  };
  if (call.name == "+") return bind(std::plus<Float>());
  if (call.name == "-") return bind(std::minus<Float>());
  return call.name == "*" ? bind(std::multiplies<Float>()) : bind(std::divides<Float>());
}

ExpressionPtr ResolveArithmetic(FunctionCall& call) {
  call.RequireCount(2, 2);
  for (const size_t index : {0, 1}) {
    if (call.GetType(index).kind == TypeKind::kNull) call.CastArgument(index, call.GetType(1 - index));
  }
  if (!call.GetType(0).IsNumeric() || !call.GetType(1).IsNumeric()) return ResolveTemporalArithmetic(call);
  const DataType type = FindCommonType(call.arguments);
  if (type.kind == TypeKind::kDecimal) return ResolveDecimalArithmetic(call);
  if (type.IsInteger()) {
    return VisitIntegerType(type.kind, [&]<typename Integer>() { return BindIntegerArithmetic<Integer>(call, type); });
  }
  call.CastArgumentsToCommonType();
  for (const size_t index : {0, 1}) {
    // Flink's planner removes the addition of zero, which keeps -0.0.
    const Value* constant = call.FindConstant(index);
    if (call.name == "+" && constant != nullptr && constant->Get<double>() == 0) return call.arguments[1 - index];
  }
  return VisitFloatingPointType(type.kind,
                                [&]<typename Float>() { return BindFloatingPointArithmetic<Float>(call, type); });
}

ExpressionPtr ResolveRemainder(FunctionCall& call) {
  call.RequireArguments({TypeFamily::kNumeric, TypeFamily::kNumeric});
  if (!IsExactNumeric(call.GetType(0)) || !IsExactNumeric(call.GetType(1))) call.RefuseArgumentTypes();
  const DataType left = ToDecimalType(call.GetType(0));
  const DataType right = ToDecimalType(call.GetType(1));
  const int scale = std::max(left.scale, right.scale);
  if (scale == 0 && call.GetType(1).IsInteger()) {
    const auto compute_remainder = [](int64_t dividend, int64_t divisor) -> int64_t {
      RequireNonzeroDivisor(divisor);
      return divisor == -1 ? 0 : dividend % divisor;
    };
    return call.Bind(call.GetType(1), compute_remainder, CanDivideByZero(call));
  }
  const int precision = std::min(left.precision - left.scale, right.precision - right.scale) + scale;
  const bool can_overflow = left.precision - left.scale + scale > kMaxDecimalPrecision;
  return BindDecimalOperation<ComputeDecimalRemainder>(call, scale == 0 ? right : AdjustDecimalType(precision, scale),
                                                       can_overflow || CanDivideByZero(call));
}

ExpressionPtr ResolveNegation(FunctionCall& call) {
  call.RequireCount(1, 1);
  if (!IsInterval(call.GetType(0))) call.RequireFamily(0, TypeFamily::kNumeric);
  const DataType& type = call.GetType(0);
  if (type.IsFloatingPoint()) return call.Bind(type, [](double value) { return -value; });
  if (GetStorage(type) == Storage::kInt128) return call.Bind(type, [](Int128 value) { return -value; });
  return VisitIntegerType(type.kind, [&]<typename Integer>() {
    return call.Bind(type, [](int64_t value) -> int64_t { return static_cast<Integer>(SubtractWrapping(0, value)); });
  });
}

}  // namespace

void RegisterArithmeticFunctions(FunctionRegistry& registry) {
  for (const char* name : {"+", "-", "*", "/"}) registry[name] = ResolveArithmetic;
  registry["%"] = registry["MOD"] = ResolveRemainder;
  registry["NEGATE"] = ResolveNegation;
}

}  // namespace lockstep
