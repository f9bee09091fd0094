#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "types/value.h"

// Flink's DECIMAL arithmetic on unscaled values. Results round half away from zero; std::nullopt means overflow.
namespace lockstep {

inline constexpr int kMaxDecimalPrecision = 38;

inline constexpr auto kPowersOfTen = [] {
  std::array<Int128, kMaxDecimalPrecision + 1> powers{1};
  for (size_t exponent = 1; exponent < powers.size(); ++exponent) powers[exponent] = powers[exponent - 1] * 10;
  return powers;
}();

// Requires 0 <= exponent <= 38.
constexpr Int128 GetPowerOfTen(int exponent) { return kPowersOfTen[exponent]; }

constexpr bool FitsPrecision(Int128 value, int precision) {
  return value < GetPowerOfTen(precision) && value > -GetPowerOfTen(precision);
}

// Returns -1, 0 or 1.
int CompareDecimals(Int128 left, int left_scale, Int128 right, int right_scale);

// `scale` may be any number, also a negative one.
std::optional<Int128> RescaleDecimal(Int128 value, int scale, int result_precision, int result_scale);

std::optional<Int128> AddDecimals(Int128 left, int left_scale, Int128 right, int right_scale, int result_precision,
                                  int result_scale);
std::optional<Int128> MultiplyDecimals(Int128 left, int left_scale, Int128 right, int right_scale, int result_precision,
                                       int result_scale);

// Rounds to 38 significant digits and then to `result_scale`. Throws JobError if `divisor` is zero.
std::optional<Int128> DivideDecimals(Int128 dividend, int dividend_scale, Int128 divisor, int divisor_scale,
                                     int result_precision, int result_scale);

// The remainder has the sign of `dividend`. Throws JobError if `divisor` is zero.
std::optional<Int128> ComputeDecimalRemainder(Int128 dividend, int dividend_scale, Int128 divisor, int divisor_scale,
                                              int result_precision, int result_scale);

enum class DecimalParseStatus { kOk, kOverflow, kInvalid };

// Accepts the syntax of java.math.BigDecimal.
DecimalParseStatus ParseDecimal(std::string_view text, int precision, int scale, Int128& value);

// Appends every digit of the scale and no exponent: 100.00.
void AppendPlainDecimal(Int128 value, int scale, std::string& output);

// Appends BigDecimal.toString() of a number that is not negative. `digits` has no leading zero, unless it is "0".
void AppendBigDecimal(std::string_view digits, int64_t scale, std::string& output);

// Appends BigDecimal.stripTrailingZeros().toString(): 1E+2.
void AppendStrippedDecimal(Int128 value, int scale, std::string& output);

}  // namespace lockstep
