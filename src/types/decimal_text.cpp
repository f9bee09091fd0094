#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "types/decimal.h"

namespace lockstep {
namespace {

// The decimal digits of the magnitude of a number.
class DigitBuffer {
 public:
  explicit DigitBuffer(Int128 value) {
    const UInt128 magnitude = value < 0 ? -static_cast<UInt128>(value) : value;
    const char* end = magnitude >> 64 == 0
                          ? std::to_chars(digits_, std::end(digits_), static_cast<uint64_t>(magnitude)).ptr
                          : fmt::format_to(digits_, "{}", magnitude);
    size_ = end - digits_;
  }

  std::string_view view() const { return {digits_, size_}; }

 private:
  char digits_[kMaxDecimalPrecision + 2];
  size_t size_;
};

void AppendWithPoint(std::string_view digits, size_t scale, std::string& output) {
  if (digits.size() <= scale) {
    output.append("0.").append(scale - digits.size(), '0').append(digits);
    return;
  }
  output.append(digits, 0, digits.size() - scale);
  if (scale == 0) return;
  output.push_back('.');
  output.append(digits, digits.size() - scale);
}

// Removes a leading sign and returns whether it was '-'.
bool ConsumeSign(std::string_view& text) {
  const bool is_negative = text.starts_with('-');
  if (is_negative || text.starts_with('+')) text.remove_prefix(1);
  return is_negative;
}

std::string_view ConsumeDigits(std::string_view& text) {
  const std::string_view digits(text.begin(), std::ranges::find_if_not(text, absl::ascii_isdigit));
  text.remove_prefix(digits.size());
  return digits;
}

// `text` is what follows the significand.
std::optional<int64_t> ParseExponent(std::string_view text) {
  if (text.empty()) return 0;
  if (text.front() != 'e' && text.front() != 'E') return std::nullopt;
  text.remove_prefix(1);
  const bool is_negative = ConsumeSign(text);
  uint32_t magnitude = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), magnitude);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return is_negative ? -int64_t{magnitude} : int64_t{magnitude};
}

}  // namespace

DecimalParseStatus ParseDecimal(std::string_view text, int precision, int scale, Int128& value) {
  const bool is_negative = ConsumeSign(text);
  const std::string_view integer_digits = ConsumeDigits(text);
  std::string_view fraction_digits;
  if (text.starts_with('.')) {
    text.remove_prefix(1);
    fraction_digits = ConsumeDigits(text);
  }
  const std::optional<int64_t> exponent = ParseExponent(text);
  const int64_t digit_count = std::ssize(integer_digits) + std::ssize(fraction_digits);
  if (digit_count == 0 || !exponent || !std::in_range<int32_t>(std::ssize(fraction_digits) - *exponent)) {
    return DecimalParseStatus::kInvalid;
  }
  const auto get_digit = [&](size_t index) {
    return (index < integer_digits.size() ? integer_digits[index] : fraction_digits[index - integer_digits.size()]) -
           '0';
  };

  const int64_t kept_digit_count = std::ssize(integer_digits) + *exponent + scale;
  Int128 magnitude = 0;
  for (int64_t index = 0; index < std::min(kept_digit_count, digit_count); ++index) {
    if (magnitude >= GetPowerOfTen(kMaxDecimalPrecision - 1)) return DecimalParseStatus::kOverflow;
    magnitude = magnitude * 10 + get_digit(index);
  }
  if (kept_digit_count >= 0 && kept_digit_count < digit_count && get_digit(kept_digit_count) >= 5) ++magnitude;
  const auto zero_count = static_cast<int>(std::clamp<int64_t>(kept_digit_count - digit_count, 0, precision));
  if (!FitsPrecision(magnitude, precision - zero_count)) return DecimalParseStatus::kOverflow;
  value = (is_negative ? -magnitude : magnitude) * GetPowerOfTen(zero_count);
  return DecimalParseStatus::kOk;
}

void AppendPlainDecimal(Int128 value, int scale, std::string& output) {
  if (value < 0) output.push_back('-');
  AppendWithPoint(DigitBuffer(value).view(), scale, output);
}

void AppendBigDecimal(std::string_view digits, int64_t scale, std::string& output) {
  constexpr int kMinPlainExponent = -6;
  const int64_t exponent = std::ssize(digits) - 1 - scale;
  if (scale >= 0 && exponent >= kMinPlainExponent) {
    AppendWithPoint(digits, scale, output);
    return;
  }
  AppendWithPoint(digits, digits.size() - 1, output);
  output.append(exponent > 0 ? "E+" : "E").append(fmt::format_int(exponent).c_str());
}

void AppendStrippedDecimal(Int128 value, int scale, std::string& output) {
  if (value == 0) {
    output.push_back('0');
    return;
  }
  if (value < 0) output.push_back('-');
  const DigitBuffer buffer(value);
  std::string_view digits = buffer.view();
  for (; digits.back() == '0'; --scale) digits.remove_suffix(1);
  AppendBigDecimal(digits, scale, output);
}

}  // namespace lockstep
