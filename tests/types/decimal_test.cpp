#include "types/decimal.h"

#include <boost/multiprecision/cpp_int.hpp>
#include <gtest/gtest.h>

#include <random>

#include "common/error.h"

namespace lockstep {
namespace {

// Without expression templates, which hold references to temporaries.
template <typename Backend>
using Number = boost::multiprecision::number<Backend, boost::multiprecision::et_off>;
using BigInteger = Number<boost::multiprecision::cpp_int_backend<>>;
using Rational = Number<boost::multiprecision::cpp_rational_backend>;

Rational GetScaleFactor(int exponent) {
  const BigInteger power = boost::multiprecision::pow(BigInteger(10), std::abs(exponent));
  return exponent >= 0 ? Rational(power) : Rational(1, power);
}

BigInteger RoundHalfUp(const Rational& value) {
  const Rational shifted = value + Rational(value < 0 ? -1 : 1, 2);
  return numerator(shifted) / denominator(shifted);
}

std::optional<Int128> RoundToType(const Rational& value, int precision, int scale) {
  const BigInteger unscaled = RoundHalfUp(value * GetScaleFactor(scale));
  if (abs(unscaled) >= GetPowerOfTen(precision)) return std::nullopt;
  return static_cast<Int128>(unscaled);
}

Rational RoundToMaxPrecision(const Rational& value) {
  if (value == 0) return value;
  int scale =
      kMaxDecimalPrecision + static_cast<int>(denominator(value).str().size() - numerator(value).str().size()) + 2;
  while (abs(value) * GetScaleFactor(scale) >= GetScaleFactor(kMaxDecimalPrecision)) --scale;
  return RoundHalfUp(value * GetScaleFactor(scale)) * GetScaleFactor(-scale);
}

TEST(DecimalTest, EqualsRationalArithmetic) {
  std::mt19937_64 random(1);
  const auto pick_digit_count = [&] { return static_cast<int>(random() % (kMaxDecimalPrecision + 1)); };
  const auto generate_value = [&] {
    const Int128 limit = GetPowerOfTen(pick_digit_count());
    const std::array<Int128, 3> candidates = {limit - 1, limit / 2,
                                              static_cast<Int128>((UInt128{random()} << 64 | random()) % limit)};
    return candidates[random() % candidates.size()] * (random() % 2 == 0 ? 1 : -1);
  };
  for (int iteration = 0; iteration < 10'000; ++iteration) {
    const Int128 left = generate_value();
    const Int128 right = generate_value();
    const int left_scale = pick_digit_count();
    const int right_scale = pick_digit_count();
    const int precision = random() % 2 == 0 ? kMaxDecimalPrecision : std::max(pick_digit_count(), 1);
    const int scale = pick_digit_count() % (precision + 1);
    SCOPED_TRACE(fmt::format("{}e-{}, {}e-{} to ({}, {})", left, left_scale, right, right_scale, precision, scale));
    const Rational exact_left = BigInteger(left) * GetScaleFactor(-left_scale);
    const Rational exact_right = BigInteger(right) * GetScaleFactor(-right_scale);

    ASSERT_EQ(CompareDecimals(left, left_scale, right, right_scale),
              (exact_left > exact_right) - (exact_left < exact_right));
    ASSERT_EQ(RescaleDecimal(left, left_scale, precision, scale), RoundToType(exact_left, precision, scale));
    ASSERT_EQ(AddDecimals(left, left_scale, right, right_scale, precision, scale),
              RoundToType(exact_left + exact_right, precision, scale));
    ASSERT_EQ(MultiplyDecimals(left, left_scale, right, right_scale, precision, scale),
              RoundToType(exact_left * exact_right, precision, scale));
    if (right != 0) {
      ASSERT_EQ(DivideDecimals(left, left_scale, right, right_scale, precision, scale),
                RoundToType(RoundToMaxPrecision(exact_left / exact_right), precision, scale));
    }
    for (const auto append : {AppendPlainDecimal, AppendStrippedDecimal}) {
      std::string text;
      append(left, left_scale, text);
      Int128 parsed = 0;
      const bool is_parsed = ParseDecimal(text, precision, scale, parsed) == DecimalParseStatus::kOk;
      ASSERT_EQ(is_parsed ? std::optional(parsed) : std::nullopt, RoundToType(exact_left, precision, scale)) << text;
    }
  }
}

// The quotient is 1.4999...975, with 37 nines.
TEST(DecimalTest, DivisionRoundsTwice) {
  const Int128 divisor = 2 * GetPowerOfTen(37) + 1;
  EXPECT_EQ(DivideDecimals(3 * GetPowerOfTen(37) + 1, 0, divisor, 0, kMaxDecimalPrecision, 0), 2);
}

TEST(DecimalTest, RejectsMalformedText) {
  for (const char* text : {"", "-", ".", "1e", "1e+", "e1", "1.2.3", " 1", "1e99999999999", "0x1"}) {
    Int128 value = 0;
    EXPECT_EQ(ParseDecimal(text, 10, 2, value), DecimalParseStatus::kInvalid) << text;
  }
}

}  // namespace
}  // namespace lockstep
