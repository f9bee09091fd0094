#include "types/number_text.h"

#include <absl/strings/ascii.h>
#include <fast_float/fast_float.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <cstdlib>
#include <limits>

namespace lockstep {
namespace {

// Where one digit identifies a number, Java prints the closest two digits. They differ only for subnormal numbers.
template <typename Float>
ShortestDecimal RoundToTwoDigits(Float magnitude) {
  const std::string text = fmt::format("{:.1e}", magnitude);
  const int exponent = std::stoi(text.substr(text.find('e') + 1));
  const uint64_t first_digit = text[0] - '0';
  if (text[2] == '0') return {first_digit, exponent};
  return {first_digit * 10 + (text[2] - '0'), exponent - 1};
}

template <typename Float>
ShortestDecimal FindShortestDecimal(Float value) {
  const Float magnitude = std::abs(value);
  if (magnitude == 0) return {};
  const auto decimal = fmt::detail::dragonbox::to_decimal(magnitude);
  ShortestDecimal result{decimal.significand, decimal.exponent};
  for (; result.significand % 10 == 0; ++result.exponent) result.significand /= 10;
  if (magnitude < std::numeric_limits<Float>::min() && result.significand < 10) return RoundToTwoDigits(magnitude);
  return result;
}

// Writes `digits` with a point after `integer_digit_count` of them, and at least one digit on either side of it.
char* WriteWithPoint(std::string_view digits, int integer_digit_count, char* cursor) {
  const int digit_count = static_cast<int>(digits.size());
  const int leading_count = std::clamp(integer_digit_count, 0, digit_count);
  cursor = std::copy_n(digits.begin(), leading_count, cursor);
  cursor = std::fill_n(cursor, std::max(integer_digit_count, 1) - leading_count, '0');
  *cursor++ = '.';
  cursor = std::fill_n(cursor, leading_count == digit_count ? 1 : -integer_digit_count, '0');
  return std::copy(digits.begin() + leading_count, digits.end(), cursor);
}

template <typename Float>
void AppendFloatingPoint(Float value, std::string& output) {
  constexpr int kMinPlainExponent = -3;
  constexpr int kMaxPlainExponent = 6;
  if (!std::isfinite(value)) [[unlikely]] {
    output.append(std::isnan(value) ? "NaN" : value > 0 ? "Infinity" : "-Infinity");
    return;
  }
  const ShortestDecimal decimal = FindShortestDecimal(value);
  const fmt::format_int digits(decimal.significand);
  const int exponent = static_cast<int>(digits.size()) - 1 + decimal.exponent;
  const bool is_plain = exponent >= kMinPlainExponent && exponent <= kMaxPlainExponent;
  char buffer[32] = "-";
  char* cursor =
      WriteWithPoint({digits.data(), digits.size()}, is_plain ? exponent + 1 : 1, buffer + std::signbit(value));
  if (!is_plain) {
    *cursor++ = 'E';
    cursor = std::to_chars(cursor, std::end(buffer), exponent).ptr;
  }
  output.append(buffer, cursor - buffer);
}

template <typename Float>
std::optional<Float> ParseHexadecimal(std::string_view text) {
  if (text.find_first_of("pP") == std::string_view::npos) return std::nullopt;
  const std::string terminated_text(text);
  char* end = nullptr;
  const Float value = std::is_same_v<Float, float> ? std::strtof(terminated_text.c_str(), &end)
                                                   : std::strtod(terminated_text.c_str(), &end);
  if (end != terminated_text.c_str() + terminated_text.size()) return std::nullopt;
  return value;
}

template <typename Float>
std::optional<Float> ParseMagnitude(std::string_view text) {
  if (text == "NaN") return std::numeric_limits<Float>::quiet_NaN();
  if (text == "Infinity") return std::numeric_limits<Float>::infinity();
  if (text.empty() || !(absl::ascii_isdigit(text.front()) || text.front() == '.')) return std::nullopt;
  if (const char suffix = absl::ascii_tolower(text.back()); suffix == 'd' || suffix == 'f') text.remove_suffix(1);
  Float value = 0;
  // Newer versions of fast_float report a range error, but still store zero or infinity as Java does.
  const auto [end, error] = fast_float::from_chars(text.begin(), text.end(), value);
  if (error != std::errc::invalid_argument && end == text.end()) [[likely]]
    return value;
  return text.starts_with("0x") || text.starts_with("0X") ? ParseHexadecimal<Float>(text) : std::nullopt;
}

template <typename Float>
std::optional<Float> ParseFloatingPoint(std::string_view text) {
  text = TrimJavaWhitespace(text);
  const bool is_negative = text.starts_with('-');
  if (is_negative || text.starts_with('+')) text.remove_prefix(1);
  const std::optional<Float> magnitude = ParseMagnitude<Float>(text);
  return magnitude && is_negative && !std::isnan(*magnitude) ? -*magnitude : magnitude;
}

}  // namespace

void AppendDouble(double value, std::string& output) { AppendFloatingPoint(value, output); }
void AppendFloat(float value, std::string& output) { AppendFloatingPoint(value, output); }

ShortestDecimal ToShortestDecimal(double value) { return FindShortestDecimal(value); }
ShortestDecimal ToShortestDecimal(float value) { return FindShortestDecimal(value); }

std::string_view TrimJavaWhitespace(std::string_view text) {
  while (!text.empty() && static_cast<uint8_t>(text.front()) <= ' ') text.remove_prefix(1);
  while (!text.empty() && static_cast<uint8_t>(text.back()) <= ' ') text.remove_suffix(1);
  return text;
}

std::optional<double> ParseDouble(std::string_view text) { return ParseFloatingPoint<double>(text); }
std::optional<float> ParseFloat(std::string_view text) { return ParseFloatingPoint<float>(text); }

}  // namespace lockstep
