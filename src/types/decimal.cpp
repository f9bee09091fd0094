#include "types/decimal.h"

#include <boost/multiprecision/cpp_int.hpp>

#include <algorithm>

#include "common/error.h"

// Each operation first tries 128-bit arithmetic, and uses WideInteger only if an intermediate value overflows that.
namespace lockstep {
namespace {

// Holds 10^154. The largest intermediate value, in a division, is below 10^115.
using WideInteger = boost::multiprecision::int512_t;

WideInteger GetWidePowerOfTen(int exponent) { return boost::multiprecision::pow(WideInteger(10), exponent); }

UInt128 GetMagnitude(Int128 value) { return value < 0 ? -static_cast<UInt128>(value) : value; }

template <typename Integer>
Integer DivideHalfUp(const Integer& dividend, const Integer& divisor) {
  const Integer quotient = dividend / divisor;
  const Integer remainder = dividend - quotient * divisor;
  return remainder >= divisor - remainder ? Integer(quotient + 1) : quotient;
}

std::optional<Int128> DivideMagnitudes(UInt128 dividend, UInt128 divisor, bool is_negative, int result_precision) {
  const UInt128 quotient =
      (dividend | divisor) >> 64 == 0 ? DivideHalfUp<uint64_t>(dividend, divisor) : DivideHalfUp(dividend, divisor);
  if (quotient >= static_cast<UInt128>(GetPowerOfTen(result_precision))) return std::nullopt;
  return is_negative ? -static_cast<Int128>(quotient) : static_cast<Int128>(quotient);
}

std::optional<Int128> RescaleWide(const WideInteger& value, int scale, int result_precision, int result_scale) {
  WideInteger magnitude = abs(value);
  if (result_scale >= scale) {
    magnitude *= GetWidePowerOfTen(result_scale - scale);
  } else {
    magnitude = DivideHalfUp(magnitude, GetWidePowerOfTen(scale - result_scale));
  }
  if (magnitude >= GetPowerOfTen(result_precision)) return std::nullopt;
  const auto result = static_cast<Int128>(magnitude);
  return value < 0 ? -result : result;
}

// Multiplies `value` by 10^exponent. Returns false, and leaves `value` unspecified, on overflow.
bool ScaleUp(Int128& value, int exponent) {
  if (exponent == 0 || value == 0) return true;
  return exponent <= kMaxDecimalPrecision && !__builtin_mul_overflow(value, GetPowerOfTen(exponent), &value);
}

WideInteger ScaleUpWide(Int128 value, int exponent) { return WideInteger(value) * GetWidePowerOfTen(exponent); }

int CountDigits(UInt128 magnitude) {
  return static_cast<int>(std::ranges::upper_bound(kPowersOfTen, static_cast<Int128>(magnitude)) -
                          kPowersOfTen.begin());
}

std::optional<Int128> DivideWide(Int128 dividend, int dividend_scale, Int128 divisor, int divisor_scale,
                                 int result_precision, int result_scale) {
  // With this exponent the truncated quotient has 38 or 39 digits.
  int exponent = kMaxDecimalPrecision + CountDigits(GetMagnitude(divisor)) - CountDigits(GetMagnitude(dividend));
  const WideInteger numerator = abs(ScaleUpWide(dividend, exponent));
  WideInteger denominator = GetMagnitude(divisor);
  if (numerator >= denominator * GetPowerOfTen(kMaxDecimalPrecision)) {
    denominator *= 10;
    --exponent;
  }
  const auto quotient = static_cast<Int128>(DivideHalfUp(numerator, denominator));
  return RescaleDecimal((dividend < 0) != (divisor < 0) ? -quotient : quotient,
                        exponent + dividend_scale - divisor_scale, result_precision, result_scale);
}

}  // namespace

int CompareDecimals(Int128 left, int left_scale, Int128 right, int right_scale) {
  if (left_scale > right_scale) return -CompareDecimals(right, right_scale, left, left_scale);
  const int left_sign = left < 0 ? -1 : 1;
  if (!ScaleUp(left, right_scale - left_scale)) return left_sign;
  return (left > right) - (left < right);
}

std::optional<Int128> RescaleDecimal(Int128 value, int scale, int result_precision, int result_scale) {
  if (result_scale >= scale) {
    if (!ScaleUp(value, result_scale - scale) || !FitsPrecision(value, result_precision)) return std::nullopt;
    return value;
  }
  if (scale - result_scale > kMaxDecimalPrecision) return 0;
  return DivideMagnitudes(GetMagnitude(value), GetPowerOfTen(scale - result_scale), value < 0, result_precision);
}

std::optional<Int128> AddDecimals(Int128 left, int left_scale, Int128 right, int right_scale, int result_precision,
                                  int result_scale) {
  const int scale = std::max(left_scale, right_scale);
  Int128 sum = left;
  Int128 addend = right;
  if (ScaleUp(sum, scale - left_scale) && ScaleUp(addend, scale - right_scale) &&
      !__builtin_add_overflow(sum, addend, &sum)) [[likely]] {
    return RescaleDecimal(sum, scale, result_precision, result_scale);
  }
  return RescaleWide(ScaleUpWide(left, scale - left_scale) + ScaleUpWide(right, scale - right_scale), scale,
                     result_precision, result_scale);
}

std::optional<Int128> MultiplyDecimals(Int128 left, int left_scale, Int128 right, int right_scale, int result_precision,
                                       int result_scale) {
  if (Int128 product = 0; !__builtin_mul_overflow(left, right, &product)) [[likely]] {
    return RescaleDecimal(product, left_scale + right_scale, result_precision, result_scale);
  }
  return RescaleWide(WideInteger(left) * right, left_scale + right_scale, result_precision, result_scale);
}

std::optional<Int128> DivideDecimals(Int128 dividend, int dividend_scale, Int128 divisor, int divisor_scale,
                                     int result_precision, int result_scale) {
  if (divisor == 0) throw JobError("division by zero");
  const int exponent = result_scale - dividend_scale + divisor_scale;
  // A quotient that is not a tie differs from one by at least 1 / (2 * divisor). For a numerator below 10^37 that is
  // more than rounding to 38 digits can move it, so one rounding gives the result of both.
  if (Int128 numerator = dividend;
      exponent >= 0 && ScaleUp(numerator, exponent) && FitsPrecision(numerator, kMaxDecimalPrecision - 1)) [[likely]] {
    return DivideMagnitudes(GetMagnitude(numerator), GetMagnitude(divisor), (dividend < 0) != (divisor < 0),
                            result_precision);
  }
  return DivideWide(dividend, dividend_scale, divisor, divisor_scale, result_precision, result_scale);
}

std::optional<Int128> ComputeDecimalRemainder(Int128 dividend, int dividend_scale, Int128 divisor, int divisor_scale,
                                              int result_precision, int result_scale) {
  if (divisor == 0) throw JobError("division by zero");
  const int scale = std::max(dividend_scale, divisor_scale);
  Int128 numerator = dividend;
  Int128 denominator = divisor;
  if (ScaleUp(numerator, scale - dividend_scale) && ScaleUp(denominator, scale - divisor_scale)) [[likely]] {
    return RescaleDecimal(numerator % denominator, scale, result_precision, result_scale);
  }
  const WideInteger wide_numerator = ScaleUpWide(dividend, scale - dividend_scale);
  const WideInteger wide_denominator = ScaleUpWide(divisor, scale - divisor_scale);
  WideInteger quotient = wide_numerator / wide_denominator;
  while (quotient != 0 && quotient % 10 == 0) quotient /= 10;
  // BigDecimal.remainder throws if the integer quotient does not fit its MathContext.
  if (abs(quotient) >= GetPowerOfTen(kMaxDecimalPrecision)) {
    throw JobError("the quotient of a DECIMAL remainder has more than {} significant digits", kMaxDecimalPrecision);
  }
  return RescaleWide(wide_numerator % wide_denominator, scale, result_precision, result_scale);
}

}  // namespace lockstep
