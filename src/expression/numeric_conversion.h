#pragma once

#include <cmath>
#include <limits>
#include <optional>

#include "types/data_type.h"
#include "types/decimal.h"

// Java's and Flink's conversions between numbers.
namespace lockstep {

inline constexpr int kMaxInt64DecimalPrecision = 18;

inline bool IsExactNumeric(const DataType& type) { return type.IsInteger() || type.kind == TypeKind::kDecimal; }

// The least DECIMAL type that holds an integer type. Returns a DECIMAL type unchanged.
DataType ToDecimalType(const DataType& type);

// Calls `function.template operator()<T>()` with the C++ integer type of an integer `kind`.
template <typename Function>
auto VisitIntegerType(TypeKind kind, Function function) {
  if (kind == TypeKind::kTinyInt) return function.template operator()<int8_t>();
  if (kind == TypeKind::kSmallInt) return function.template operator()<int16_t>();
  if (kind == TypeKind::kInt) return function.template operator()<int32_t>();
  return function.template operator()<int64_t>();
}

template <typename Function>
auto VisitFloatingPointType(TypeKind kind, Function function) {
  return kind == TypeKind::kFloat ? function.template operator()<float>() : function.template operator()<double>();
}

// Two's complement arithmetic, as in Java.
constexpr int64_t AddWrapping(uint64_t left, uint64_t right) { return static_cast<int64_t>(left + right); }
constexpr int64_t SubtractWrapping(uint64_t left, uint64_t right) { return static_cast<int64_t>(left - right); }
constexpr int64_t MultiplyWrapping(uint64_t left, uint64_t right) { return static_cast<int64_t>(left * right); }

// Java's cast: saturates at the limits of long or int, and then wraps into a narrower type. NaN gives 0.
template <typename Integer>
int64_t TruncateToInteger(double value) {
  using Limits = std::numeric_limits<std::common_type_t<Integer, int32_t>>;
  if (std::isnan(value)) return 0;
  if (value >= static_cast<double>(Limits::max())) return static_cast<Integer>(Limits::max());
  if (value <= static_cast<double>(Limits::min())) return static_cast<Integer>(Limits::min());
  return static_cast<Integer>(static_cast<int64_t>(value));
}

// An integer that orders as Double.compare does: -0.0 precedes 0.0, and NaN is greatest.
inline int64_t GetTotalOrderKey(double value) {
  constexpr int64_t kMax = std::numeric_limits<int64_t>::max();
  const auto bits = std::bit_cast<int64_t>(value);
  return std::isnan(value) ? kMax : bits ^ ((bits >> 63) & kMax);
}

// The number nearest to significand * 10^exponent.
template <typename Float>
Float ComposeFloatingPoint(Int128 significand, int exponent);

// DecimalDataUtils.doubleValue, which rounds twice for up to 18 digits.
inline double ConvertDecimalToDouble(Int128 value, int precision, int scale) {
  if (precision > kMaxInt64DecimalPrecision) return ComposeFloatingPoint<double>(value, -scale);
  return static_cast<double>(static_cast<int64_t>(value)) /
         static_cast<double>(static_cast<int64_t>(GetPowerOfTen(scale)));
}

// BigDecimal.valueOf: the printed digits of `value`. Throws JobError for NaN and infinities.
struct ScaledDecimal {
  Int128 value = 0;
  int scale = 0;
};
ScaledDecimal ToScaledDecimal(double value);

}  // namespace lockstep
