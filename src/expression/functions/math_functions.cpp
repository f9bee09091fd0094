#include <bit>
#include <numbers>

#include "expression/function_registry.h"
#include "expression/functions/time_rounding.h"
#include "expression/numeric_conversion.h"

namespace lockstep {
namespace {

ExpressionPtr ResolveAbs(FunctionCall& call) {
  call.RequireArguments({TypeFamily::kNumeric});
  const DataType& type = call.GetType(0);
  if (type.IsFloatingPoint()) return call.Bind(type, [](double value) { return std::abs(value); });
  if (GetStorage(type) == Storage::kInt128)
    return call.Bind(type, [](Int128 value) { return value < 0 ? -value : value; });
  return VisitIntegerType(type.kind, [&]<typename Integer>() {
    return call.Bind(type, [](int64_t value) -> int64_t {
      return static_cast<Integer>(value < 0 ? SubtractWrapping(0, value) : value);
    });
  });
}

ExpressionPtr ResolveSign(FunctionCall& call) {
  call.RequireArguments({TypeFamily::kNumeric});
  const DataType& type = call.GetType(0);
  if (type.IsFloatingPoint())
    return call.Bind(type, [](double value) { return value > 0 ? 1 : value < 0 ? -1 : value; });
  if (type.kind == TypeKind::kDecimal && type.precision == type.scale) call.RefuseArgumentTypes();
  return call.Bind(type, [one = GetPowerOfTen(type.scale)](Int128 value) {
    return value > 0 ? one : value < 0 ? -one : 0;
  });
}

ExpressionPtr ResolveFloorOrCeil(FunctionCall& call) {
  const bool is_floor = call.name == "FLOOR";
  if (call.size() == 2) return ResolveTimeRounding(call, is_floor);
  call.RequireArguments({TypeFamily::kNumeric});
  const DataType& type = call.GetType(0);
  if (type.IsInteger()) return call.arguments[0];
  if (type.IsFloatingPoint()) {
    return call.Bind(type, [is_floor](double value) { return is_floor ? std::floor(value) : std::ceil(value); });
  }
  return call.Bind({TypeKind::kDecimal, type.precision}, [is_floor, one = GetPowerOfTen(type.scale)](Int128 value) {
    const Int128 remainder = value % one;
    return value / one + (is_floor ? -(remainder < 0) : remainder > 0);
  });
}

// Removes the last `digit_count` digits of `value`.
Int128 DropDigits(Int128 value, int64_t digit_count, bool is_truncation) {
  if (digit_count > kMaxDecimalPrecision) return 0;
  if (is_truncation) return value / GetPowerOfTen(static_cast<int>(digit_count));
  return *RescaleDecimal(value, static_cast<int>(digit_count), kMaxDecimalPrecision, 0);
}

ExpressionPtr ResolveDecimalRounding(const FunctionCall& call, bool is_truncation) {
  const DataType& source = call.GetType(0);
  if (call.FindConstant(1) == nullptr) throw PlanError("{} of a DECIMAL needs a constant number of digits", call.name);
  const int64_t digit_count = std::max<int64_t>(call.FindConstant(1)->Get<int64_t>(), -2 * kMaxDecimalPrecision);
  if (digit_count >= source.scale) return call.arguments[0];
  const int scale = static_cast<int>(std::max<int64_t>(digit_count, 0));
  const int precision = std::min(kMaxDecimalPrecision, 1 + source.precision - source.scale + scale);
  return call.Bind({TypeKind::kDecimal, precision, scale},
                   [=, dropped_count = source.scale - digit_count](Int128 value, int64_t /*digit_count*/) {
                     return RescaleDecimal(DropDigits(value, dropped_count, is_truncation),
                                           static_cast<int>(digit_count), precision, scale);
                   });
}

template <typename Float>
double RoundFloatingPoint(double value, int64_t digit_count) {
  const ScaledDecimal decimal = ToScaledDecimal(value);
  if (digit_count >= decimal.scale) return value + 0.0;
  const Int128 significand = DropDigits(decimal.value, decimal.scale - digit_count, false);
  return significand == 0 ? 0 : ComposeFloatingPoint<Float>(significand, static_cast<int>(-digit_count));
}

// Flink truncates a floating-point number by way of DECIMAL(38, 18).
template <typename Float>
double TruncateFloatingPoint(double value, int64_t digit_count) {
  constexpr int kScale = 18;
  const ScaledDecimal decimal = ToScaledDecimal(value);
  const std::optional<Int128> fixed = RescaleDecimal(decimal.value, decimal.scale, kMaxDecimalPrecision, kScale);
  if (!fixed) throw JobError("TRUNCATE cannot handle {}, which has more than 20 integer digits", value);
  digit_count = std::clamp<int64_t>(digit_count, -kMaxDecimalPrecision, kScale);
  const Int128 significand = DropDigits(*fixed, kScale - digit_count, true);
  return static_cast<Float>(ComposeFloatingPoint<double>(significand, static_cast<int>(-digit_count)));
}

ExpressionPtr ResolveRounding(FunctionCall& call) {
  call.RequireArguments({TypeFamily::kNumeric, TypeFamily::kInt}, 1);
  call.SetDefault(1, {int64_t{0}}, TypeKind::kInt);
  const bool is_truncation = call.name == "TRUNCATE";
  const DataType& type = call.GetType(0);
  if (type.kind == TypeKind::kDecimal) return ResolveDecimalRounding(call, is_truncation);
  if (type.IsFloatingPoint()) {
    return VisitFloatingPointType(type.kind, [&]<typename Float>() {
      return call.Bind(type, is_truncation ? TruncateFloatingPoint<Float> : RoundFloatingPoint<Float>, kCanFail);
    });
  }
  return VisitIntegerType(type.kind, [&]<typename Integer>() {
    return call.Bind(type, [is_truncation](int64_t value, int64_t digit_count) -> int64_t {
      if (digit_count >= 0) return value;
      const Int128 significand = DropDigits(value, -digit_count, is_truncation);
      return significand == 0 ? 0 : static_cast<Integer>(significand * GetPowerOfTen(static_cast<int>(-digit_count)));
    });
  });
}

// Java's Math.pow, which Flink also uses for SQRT, is exact only for these exponents.
ExpressionPtr ResolvePower(FunctionCall& call) {
  if (call.name == "SQRT") call.SetDefault(1, {0.5}, TypeKind::kDouble);
  call.RequireArguments({TypeFamily::kNumeric, TypeFamily::kNumeric});
  call.CastArgument(0, {TypeKind::kDouble});
  call.CastArgument(1, {TypeKind::kDouble});
  const double exponent = call.FindConstant(1) != nullptr ? call.FindConstant(1)->Get<double>() : 0;
  if (exponent == 2) return call.Bind(TypeKind::kDouble, [](double base, double /*exponent*/) { return base * base; });
  if (exponent != 0.5) throw PlanError("POWER is supported only with the constant exponents 2 and 0.5");
  return call.Bind(TypeKind::kDouble, [](double base, double /*exponent*/) {
    return std::isinf(base) ? -base * -base : std::sqrt(base + 0.0);
  });
}

FunctionResolver CreateScalingResolver(double factor) {
  return [factor](FunctionCall& call) {
    call.RequireArguments({TypeFamily::kNumeric});
    call.CastArgument(0, {TypeKind::kDouble});
    return call.Bind(TypeKind::kDouble, [factor](double value) { return value * factor; });
  };
}

FunctionResolver CreateConstantResolver(double constant) {
  return [constant](FunctionCall& call) {
    call.RequireCount(0, 0);
    return MakeLiteral({constant}, {TypeKind::kDouble});
  };
}

}  // namespace

void RegisterMathFunctions(FunctionRegistry& registry) {
  registry["ABS"] = ResolveAbs;
  registry["SIGN"] = ResolveSign;
  registry["FLOOR"] = registry["CEIL"] = registry["CEILING"] = ResolveFloorOrCeil;
  registry["ROUND"] = registry["TRUNCATE"] = ResolveRounding;
  registry["POWER"] = registry["SQRT"] = ResolvePower;
  registry["DEGREES"] = CreateScalingResolver(180 / std::numbers::pi);
  registry["RADIANS"] = CreateScalingResolver(std::numbers::pi / 180);
  registry["PI"] = CreateConstantResolver(std::numbers::pi);
  registry["E"] = CreateConstantResolver(std::numbers::e);
}

}  // namespace lockstep
