#include "formats/text/scalar_text.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <charconv>
#include <limits>

#include "expression/utf8.h"
#include "types/decimal.h"
#include "types/number_text.h"

namespace lockstep {
namespace {

bool IsControlOrSpace(char character) { return static_cast<uint8_t>(character) <= ' '; }

std::optional<Value> ParseInteger(std::string_view text, int64_t max_value) {
  if (text.starts_with('+') && !text.starts_with("+-")) text.remove_prefix(1);
  int64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  if (value > max_value || value < -max_value - 1) return std::nullopt;
  return Value{value};
}

// Jackson decodes each group of four characters alone, requires padding, and allows whitespace between groups.
std::optional<Value> ParseBase64(std::string_view text) {
  std::string bytes;
  std::string group_bytes;
  while (!(text = TrimJavaWhitespace(text)).empty()) {
    const std::string group(text.substr(0, 4));
    if (group.size() < 4 || std::ranges::any_of(group, IsControlOrSpace) || absl::StrContains(group, '.') ||
        !absl::Base64Unescape(group, &group_bytes)) {
      return std::nullopt;
    }
    bytes += group_bytes;
    text.remove_prefix(4);
  }
  return Value{std::move(bytes)};
}

}  // namespace

int64_t GetMaxInteger(TypeKind kind) {
  if (kind == TypeKind::kTinyInt) return std::numeric_limits<int8_t>::max();
  if (kind == TypeKind::kSmallInt) return std::numeric_limits<int16_t>::max();
  if (kind == TypeKind::kInt || kind == TypeKind::kIntervalMonths) return std::numeric_limits<int32_t>::max();
  return std::numeric_limits<int64_t>::max();
}

std::optional<Value> ParseScalarText(std::string_view text, const DataType& type) {
  const bool has_other_digits = (type.IsInteger() || type.kind == TypeKind::kDecimal) && !IsAscii(text);
  const std::string converted_text = has_other_digits ? ConvertDigitsToAscii(text) : "";
  if (has_other_digits) text = converted_text;
  switch (type.kind) {
    case TypeKind::kNull:
      return Value{};
    case TypeKind::kBoolean:
      return Value{absl::EqualsIgnoreCase(std::string(TrimJavaWhitespace(text)), "true")};
    case TypeKind::kFloat:
      if (const std::optional<float> value = ParseFloat(TrimJavaWhitespace(text))) return Value{double{*value}};
      return std::nullopt;
    case TypeKind::kDouble:
      if (const std::optional<double> value = ParseDouble(TrimJavaWhitespace(text))) return Value{*value};
      return std::nullopt;
    case TypeKind::kDecimal: {
      Int128 value = 0;
      const DecimalParseStatus status = ParseDecimal(text, type.precision, type.scale, value);
      if (status == DecimalParseStatus::kInvalid) return std::nullopt;
      return status == DecimalParseStatus::kOk ? Value{value} : Value{};
    }
    case TypeKind::kBytes:
      return ParseBase64(text);
    default:
      return ParseInteger(TrimJavaWhitespace(text), GetMaxInteger(type.kind));
  }
}

}  // namespace lockstep
