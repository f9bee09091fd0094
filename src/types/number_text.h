#pragma once

#include <optional>
#include <string>
#include <string_view>

// Conversions between floating-point numbers and text, equal to those of JDK 21.
namespace lockstep {

// Double.toString and Float.toString.
void AppendDouble(double value, std::string& output);
void AppendFloat(float value, std::string& output);

// Double.parseDouble and Float.parseFloat. They return std::nullopt where Java throws.
std::optional<double> ParseDouble(std::string_view text);
std::optional<float> ParseFloat(std::string_view text);

}  // namespace lockstep
