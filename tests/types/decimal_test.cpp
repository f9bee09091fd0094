#include "types/decimal.h"

#include <gtest/gtest.h>

#include <boost/multiprecision/cpp_int.hpp>
#include <random>

#include "common/error.h"

namespace lockstep {
namespace {

using boost::multiprecision::cpp_int;
using boost::multiprecision::cpp_rational;

cpp_rational GetScaleFactor(int exponent) {
  const cpp_int power = boost::multiprecision::pow(cpp_int(10), std::abs(exponent));
  return exponent >= 0 ? cpp_rational(power) : cpp_rational(1, power);
}

cpp_int RoundHalfUp(const cpp_rational& value) {
  const cpp_rational shifted = value + cpp_rational(value < 0 ? -1 : 1, 2);
  return numerator(shifted) / denominator(shifted);
}

std::optional<Int128> RoundToType(const cpp_rational& value, int precision, int scale) {
  const cpp_int unscaled = RoundHalfUp(value * GetScaleFactor(scale));
  if (abs(unscaled) >= GetPowerOfTen(precision)) return std::nullopt;
  return static_cast<Int128>(unscaled);
}

cpp_rational RoundToMaxPrecision(const cpp_rational& value) {
  if (value == 0) return value;
  int scale = kMaxDecimalPrecision + static_cast<int>(denominator(value).str().size() - numerator(value).str().size()) + 2;
  while (abs(value) * GetScaleFactor(scale) >= GetScaleFactor(kMaxDecimalPrecision)) --scale;
  return RoundHalfUp(value * GetScaleFactor(scale)) * GetScaleFactor(-scale);
}

TEST(DecimalTest, EqualsRationalArithmetic) {
  std::mt19937_64 random(1);
  const auto pick_digit_count = [&] { return static_cast<int>(random() % (kMaxDecimalPrecision + 1)); };
  const auto generate_value = [&] {
    const Int128 limit = GetPowerOfTen(pick_digit_count());
    const std::array<Int128, 3> candidates = {limit - 1, limit / 2, static_cast<Int128>((UInt128{random()} << 64 | random()) % limit)};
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
    const cpp_rational exact_left = cpp_int(left) * GetScaleFactor(-left_scale);
    const cpp_rational exact_right = cpp_int(right) * GetScaleFactor(-right_scale);

    ASSERT_EQ(CompareDecimals(left, left_scale, right, right_scale), (exact_left > exact_right) - (exact_left < exact_right));
    ASSERT_EQ(RescaleDecimal(left, left_scale, precision, scale), RoundToType(exact_left, precision, scale));
    ASSERT_EQ(AddDecimals(left, left_scale, right, right_scale, precision, scale), RoundToType(exact_left + exact_right, precision, scale));
    ASSERT_EQ(MultiplyDecimals(left, left_scale, right, right_scale, precision, scale), RoundToType(exact_left * exact_right, precision, scale));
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
