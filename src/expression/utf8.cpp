#include "expression/utf8.h"

#include <unicode/uchar.h>
#include <unicode/utf16.h>
#include <unicode/utf8.h>

#include <utility>

#include "common/error.h"

namespace lockstep {

int32_t DecodeCodePoint(std::string_view text) {
  UChar32 code_point = 0;
  int32_t index = 0;
  U8_NEXT_OR_FFFD(text.data(), index, std::ssize(text), code_point);  // NOLINT(bugprone-inc-dec-in-conditions)
  return code_point;
}

void AppendCodePoint(int32_t code_point, std::string& output) {
  char bytes[U8_MAX_LENGTH];
  size_t size = 0;
  U8_APPEND_UNSAFE(bytes, size, code_point);
  output.append(bytes, size);
}

void ApplyHalfPairRule(HalfPairRule rule, std::string& text) {
  if (rule == HalfPairRule::kFail || text.find('\xED') == std::string::npos) return;
  const std::string source = std::exchange(text, {});
  const auto consume_code_point = [](std::string_view& rest) {
    UChar32 code_point = 0;
    const std::string_view bytes = ConsumeCodePoint(rest);
    U8_GET_UNSAFE(bytes.data(), 0, code_point);  // NOLINT(bugprone-inc-dec-in-conditions)
    return code_point;
  };
  for (std::string_view rest = source; !rest.empty();) {
    UChar32 code_point = consume_code_point(rest);
    if (std::string_view after_next = rest; U_IS_LEAD(code_point) && !rest.empty()) {
      if (const UChar32 next = consume_code_point(after_next); U_IS_TRAIL(next)) {
        code_point = U16_GET_SUPPLEMENTARY(code_point, next);
        rest = after_next;
      }
    }
    AppendCodePoint(rule == HalfPairRule::kErase && U_IS_SURROGATE(code_point) ? '?' : code_point, text);
  }
}

void FailOnHalfSurrogatePair(std::string_view text) {
  throw JobError(
      "a function would return half of a surrogate pair for '{}', which Flink outputs inconsistently; cut strings with "
      "SUBSTRING or LEFT, which count whole characters",
      GetPrefix(text, 200));
}

std::string ConvertDigitsToAscii(std::string_view text) {
  std::string result;
  while (!text.empty()) {
    const std::string_view character = ConsumeCodePoint(text);
    const int32_t digit =
        IsSupplementaryLeadByte(character.front()) ? -1 : u_charDigitValue(DecodeCodePoint(character));
    digit < 0 ? result.append(character) : result.append(1, static_cast<char>('0' + digit));
  }
  return result;
}

void AppendUtf16Range(std::string_view text, int64_t begin, int64_t end, HalfPairRule rule, std::string& output) {
  for (int64_t unit = 0; unit < end && !text.empty();) {
    const std::string_view code_point = ConsumeCodePoint(text);
    const int64_t next_unit = unit + 1 + IsSupplementaryLeadByte(code_point.front());
    if (next_unit > begin && (unit < begin || next_unit > end)) {
      if (rule == HalfPairRule::kFail) FailOnHalfSurrogatePair(code_point);
      const UChar32 character = DecodeCodePoint(code_point);
      AppendCodePoint(unit < begin ? U16_TRAIL(character) : U16_LEAD(character), output);
    } else if (next_unit > begin) {
      output += code_point;
    }
    unit = next_unit;
  }
}

int CompareAsUtf16(std::string_view left, std::string_view right) {
  const auto [left_byte, right_byte] = std::ranges::mismatch(left, right);
  if (left_byte == left.end() || right_byte == right.end()) {
    return (left_byte != left.end()) - (right_byte != right.end());
  }
  // The lead bytes of U+E000..U+FFFF move above those of the supplementary characters.
  const auto get_rank = [](uint8_t byte) { return byte == 0xEE || byte == 0xEF ? byte + 0x10 : byte; };
  return get_rank(*left_byte) - get_rank(*right_byte);
}

void AppendValidUtf8(std::string_view bytes, std::string& output) {
  const auto* data = reinterpret_cast<const uint8_t*>(bytes.data());
  const auto size = static_cast<int32_t>(bytes.size());
  for (int32_t end = 0; end < size;) {
    const int32_t begin = end;
    UChar32 code_point = 0;
    U8_NEXT(data, end, size, code_point);  // NOLINT(bugprone-inc-dec-in-conditions)
    // Java replaces an encoded surrogate as one sequence, where ICU rejects each of its bytes.
    while (data[begin] == 0xED && end < std::min(begin + 3, size) && IsContinuationByte(bytes[end])) ++end;
    output.append(code_point < 0 ? "\uFFFD" : bytes.substr(begin, end - begin));
  }
}

}  // namespace lockstep
