#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

// Conversions between floating-point numbers and text, equal to those of JDK 21.
namespace lockstep {

// Double.toString and Float.toString.
void AppendDouble(double value, std::string& output);
void AppendFloat(float value, std::string& output);

// The digits that Java prints for a finite number: its magnitude is significand * 10^exponent. `significand` has no
// trailing zero unless it is zero.
struct ShortestDecimal {
  uint64_t significand = 0;
  int exponent = 0;
};
ShortestDecimal ToShortestDecimal(double value);
ShortestDecimal ToShortestDecimal(float value);

// String.trim: removes the leading and trailing characters up to U+0020.
std::string_view TrimJavaWhitespace(std::string_view text);

// Double.parseDouble and Float.parseFloat. They return std::nullopt where Java throws.
std::optional<double> ParseDouble(std::string_view text);
std::optional<float> ParseFloat(std::string_view text);

}  // namespace lockstep
