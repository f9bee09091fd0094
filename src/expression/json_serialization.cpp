#include "expression/json_serialization.h"

#include <absl/strings/escaping.h>
#include <fmt/ranges.h>

#include <cmath>

#include "common/error.h"
#include "expression/json_path.h"
#include "expression/text_parsing.h"
#include "types/decimal.h"
#include "types/number_text.h"
#include "types/timestamp_text.h"

namespace lockstep {
namespace {

std::string QuoteString(std::string_view text) {
  std::string output = "\"";
  for (const char character : text) {
    if (const size_t index = std::string_view("\"\\\b\f\n\r\t").find(character); index != std::string_view::npos) {
      output += {'\\', "\"\\bfnrt"[index]};
    } else if (static_cast<uint8_t>(character) < ' ') {
      output += fmt::format("\\u{:04X}", static_cast<int>(character));
    } else {
      output += character;
    }
  }
  return output + '"';
}

std::string SerializeContainer(const Row& values, const DataType& type) {
  if (type.kind == TypeKind::kArray) {
    std::vector<std::string> elements;
    for (const Value& element : values) elements.push_back(SerializeJsonValue(element, type.fields[0].type));
    return fmt::format("[{}]", fmt::join(elements, ","));
  }
  SerializedMembers members;
  for (size_t index = 0; index < values.size(); ++index) {
    if (type.kind == TypeKind::kRow) {
      members[type.fields[index].name] = SerializeJsonValue(values[index], type.fields[index].type);
      continue;
    }
    const Value& key = values[index++];
    if (key.IsNull()) throw JobError("a MAP with a NULL key cannot be converted to JSON");
    members[key.Get<std::string>()] = SerializeJsonValue(values[index], type.fields[1].type);
  }
  return SerializeJsonObject(members);
}

std::string UnescapeString(std::string_view token) {
  std::string text;
  if (!AppendUnescapedJsonString(token, text)) FailOnHalfSurrogatePair(token);
  return text;
}

}  // namespace

std::string SerializeJsonObject(const SerializedMembers& members) {
  std::string output = "{";
  for (const auto& [key, value] : members) {
    output.append(output.size() > 1 ? "," : "").append(QuoteString(key)).append(":").append(value);
  }
  return output + '}';
}

void RequireJsonType(const DataType& type) {
  using enum TypeKind;
  const bool is_scalar =
      type.IsNumeric() || type.IsTimestamp() || type.kind == kBoolean || type.kind == kString || type.kind == kBytes;
  if (!is_scalar && (!type.IsNested() || (type.kind == kMap && type.fields[0].type.kind != kString))) {
    throw PlanError("Flink cannot convert {} to JSON; cast it to STRING", type.ToString());
  }
  for (const Field& field : type.fields) RequireJsonType(field.type);
}

std::string SerializeJsonValue(const Value& value, const DataType& type) {
  if (value.IsNull()) return "null";
  if (type.IsNested()) return SerializeContainer(value.Get<Row>(), type);
  if (type.IsInteger()) return std::to_string(value.Get<int64_t>());
  if (type.kind == TypeKind::kBoolean) return value.Get<bool>() ? "true" : "false";
  if (type.kind == TypeKind::kString) return QuoteString(value.Get<std::string>());
  if (type.kind == TypeKind::kBytes) return QuoteString(absl::Base64Escape(value.Get<std::string>()));
  std::string text;
  if (type.IsTimestamp()) {
    AppendTimestamp(value.Get<Timestamp>(), 'T', 0, text);
    return QuoteString(type.kind == TypeKind::kTimestampLtz ? text + 'Z' : text);
  }
  if (type.IsFloatingPoint()) {
    AppendDouble(value.Get<double>(), text);
    return std::isfinite(value.Get<double>()) ? NormalizeJson(text) : QuoteString(text);
  }
  const Int128 unscaled = value.Get<Int128>();
  if (unscaled < 0) text += '-';
  AppendBigDecimal(fmt::format("{}", unscaled < 0 ? -unscaled : unscaled), type.scale, text);
  return text;
}

std::string NormalizeJson(std::string_view text) {
  if (text.front() == '"') return QuoteString(UnescapeString(text));
  if (text.front() == '{') {
    SerializedMembers members;
    for (const auto& [key, value] : ListJsonMembers(text)) members[UnescapeString(key)] = NormalizeJson(value);
    return SerializeJsonObject(members);
  }
  if (text.front() == '[') {
    std::vector<std::string> elements;
    for (const JsonMember& member : ListJsonMembers(text)) elements.push_back(NormalizeJson(member.value));
    return fmt::format("[{}]", fmt::join(elements, ","));
  }
  if (!IsNumberToken(text)) return std::string(text);
  std::string number;
  AppendNumberToken(text, number);
  return number;
}

// Jackson reads a number as an integer or a BigDecimal, neither of which has a negative zero.
void AppendNumberToken(std::string_view token, std::string& output) {
  const bool is_negative = ConsumeCharacter(token, '-');
  std::string digits(ConsumeAsciiDigits(token));
  const std::string_view fraction_digits = ConsumeCharacter(token, '.') ? ConsumeAsciiDigits(token) : "";
  digits += fraction_digits;
  digits.erase(0, std::min(digits.find_first_not_of('0'), digits.size() - 1));
  const int64_t exponent = token.empty() ? 0 : std::stoll(std::string(token.substr(1)));
  if (is_negative && digits != "0") output += '-';
  AppendBigDecimal(digits, std::ssize(fraction_digits) - exponent, output);
}

}  // namespace lockstep
