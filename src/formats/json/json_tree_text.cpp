#include "formats/json/json_tree_text.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>

#include <cmath>

#include "formats/json/json_string.h"
#include "formats/text/prefix.h"
#include "types/number_text.h"

namespace lockstep {
namespace {

// new BigDecimal(text).stripTrailingZeros().toString(), for any number of digits.
std::string FormatBigDecimal(std::string_view text) {
  const std::string sign = ConsumePrefix(text, "-") ? "-" : "";
  int32_t written_exponent = 0;
  if (const size_t index = text.find_first_of("eE"); index != std::string_view::npos) {
    if (!absl::SimpleAtoi(std::string(text.substr(index + 1)), &written_exponent)) {
      throw JsonSyntaxError("the exponent of a JSON number exceeds 32 bits");
    }
    text = text.substr(0, index);
  }
  std::string digits(text);
  const size_t point_index = std::min(digits.find('.'), digits.size());
  digits.erase(point_index, 1);
  const size_t first_index = digits.find_first_not_of('0');
  if (first_index == std::string::npos) return "0";
  digits = digits.substr(first_index, digits.find_last_not_of('0') + 1 - first_index);

  const int64_t exponent = int64_t{written_exponent} + static_cast<int64_t>(point_index - first_index) - 1;
  const bool has_exponent = exponent >= std::ssize(digits) || exponent < -6;
  if (!has_exponent && exponent < 0) return sign + "0." + std::string(-exponent - 1, '0') + digits;
  const size_t whole_size = has_exponent ? 1 : exponent + 1;
  if (whole_size < digits.size()) digits.insert(whole_size, ".");
  return has_exponent ? fmt::format("{}{}E{:+}", sign, digits, exponent) : sign + digits;
}

std::string FormatDouble(std::string_view text) {
  const double value = *ParseDouble(text);
  std::string result;
  AppendDouble(value, result);
  return std::isfinite(value) ? result : '"' + result + '"';
}

std::string QuoteString(std::string_view text) {
  OutputBuffer buffer;
  AppendJsonString(text, false, buffer);
  return std::string(buffer.view());
}

std::string ReadObjectText(JsonTokenizer& tokenizer, bool uses_big_decimal) {
  std::vector<std::string> members;
  absl::flat_hash_map<std::string, size_t> member_indexes;
  while (tokenizer.Advance() != JsonToken::kEndObject) {
    const std::string name = QuoteString(tokenizer.text());
    const size_t index = member_indexes.try_emplace(name, members.size()).first->second;
    members.resize(member_indexes.size());
    tokenizer.Advance();
    members[index] = name + ':' + ReadJsonTreeText(tokenizer, uses_big_decimal);
  }
  return '{' + absl::StrJoin(members, ",") + '}';
}

}  // namespace

std::string ReadJsonTreeText(JsonTokenizer& tokenizer, bool uses_big_decimal) {
  switch (tokenizer.token()) {
    case JsonToken::kBeginObject:
      return ReadObjectText(tokenizer, uses_big_decimal);
    case JsonToken::kBeginArray: {
      std::vector<std::string> elements;
      while (tokenizer.Advance() != JsonToken::kEndArray) {
        elements.push_back(ReadJsonTreeText(tokenizer, uses_big_decimal));
      }
      return '[' + absl::StrJoin(elements, ",") + ']';
    }
    case JsonToken::kString:
      return QuoteString(tokenizer.text());
    case JsonToken::kFraction:
      return uses_big_decimal ? FormatBigDecimal(tokenizer.text()) : FormatDouble(tokenizer.text());
    default:
      return tokenizer.text() == "-0" ? "0" : std::string(tokenizer.text());
  }
}

}  // namespace lockstep
