#include "formats/json/json_string.h"

#include <array>
#include <bit>
#include <cstdint>

#include "common/simd.h"
#include "formats/unpaired_surrogates.h"

namespace lockstep {
namespace {

constexpr int32_t kInvalid = -1;
constexpr int32_t kFirstSupplementary = 0x10000;
constexpr int32_t kMaxCodePoint = 0x10FFFF;
constexpr std::string_view kEscapeLetters = "\"\\bfnrt/";
constexpr std::string_view kEscapedCharacters = "\"\\\b\f\n\r\t/";

// By the character after a backslash. It is 0 for 'u' and for an invalid escape.
constexpr std::array<char, 256> kUnescapedCharacters = [] {
  std::array<char, 256> characters{};
  for (size_t index = 0; index < kEscapeLetters.size(); ++index) {
    characters[kEscapeLetters[index]] = kEscapedCharacters[index];
  }
  return characters;
}();

constexpr std::array<int8_t, 256> kHexDigitValues = [] {
  std::array<int8_t, 256> values{};
  values.fill(kInvalid);
  for (int8_t value = 0; value < 16; ++value)
    values["0123456789abcdef"[value]] = values["0123456789ABCDEF"[value]] = value;
  return values;
}();

bool IsHighSurrogate(int32_t unit) { return (unit & ~0x3FF) == 0xD800; }
bool IsLowSurrogate(int32_t unit) { return (unit & ~0x3FF) == 0xDC00; }

// Like Jackson, it accepts overlong forms and surrogates.
int32_t ConsumeMultibyte(const char*& cursor, const char* end) {
  const auto lead = static_cast<uint8_t>(*cursor);
  const int size = std::countl_one(lead);
  if (size < 2 || size > 4 || end - cursor < size) return kInvalid;
  int32_t code_point = lead & 0x7F >> size;
  for (int index = 1; index < size; ++index) {
    if ((cursor[index] & 0xC0) != 0x80) return kInvalid;
    code_point = code_point << 6 | (cursor[index] & 0x3F);
  }
  if (size == 4 && (code_point < kFirstSupplementary || code_point > kMaxCodePoint)) return kInvalid;
  cursor += size;
  return code_point;
}

// Consumes an escape or a character outside ASCII.
LOCKSTEP_INLINE inline int32_t ConsumeSpecialCharacter(const char*& cursor, const char* end) {
  if (cursor == end) return kInvalid;
  if (*cursor != '\\') return ConsumeMultibyte(cursor, end);
  if (end - cursor < 2) return kInvalid;
  if (cursor[1] != 'u') {
    const char character = kUnescapedCharacters[static_cast<uint8_t>(cursor[1])];
    cursor += 2;
    return character == 0 ? kInvalid : character;
  }
  if (end - cursor < 6) return kInvalid;
  int32_t unit = 0;
  for (int index = 2; index < 6; ++index) unit = unit << 4 | kHexDigitValues[static_cast<uint8_t>(cursor[index])];
  cursor += 6;
  return std::max(unit, kInvalid);
}

char* WriteCodePoint(int32_t code_point, char* output) {
  const int size = 1 + (code_point >= 0x80) + (code_point >= 0x800) + (code_point >= kFirstSupplementary);
  for (int index = size - 1; index > 0; --index, code_point >>= 6) {
    output[index] = static_cast<char>(0x80 | (code_point & 0x3F));
  }
  output[0] = static_cast<char>(size == 1 ? code_point : 0xFF00 >> size | code_point);
  return output + size;
}

// Consumes an escape, a character outside ASCII or a surrogate pair, and returns the end of its UTF-8 or nullptr.
LOCKSTEP_INLINE inline char* DecodeSpecialCharacter(const char*& cursor, const char* end, bool accepts_surrogates,
                                                    char* output) {
  int32_t code_point = ConsumeSpecialCharacter(cursor, end);
  if (code_point < 0x80) {
    *output = static_cast<char>(code_point);
    return code_point == kInvalid ? nullptr : output + 1;
  }
  if (const char* next = cursor; IsHighSurrogate(code_point)) {
    if (const int32_t low = ConsumeSpecialCharacter(next, end); IsLowSurrogate(low)) {
      code_point = kFirstSupplementary + ((code_point & 0x3FF) << 10 | (low & 0x3FF));
      cursor = next;
    }
  }
  if (!accepts_surrogates && (IsHighSurrogate(code_point) || IsLowSurrogate(code_point))) return nullptr;
  return WriteCodePoint(code_point, output);
}

char* WriteUnicodeEscape(int32_t unit, char* output) {
  *output++ = '\\';
  *output++ = 'u';
  for (int shift = 12; shift >= 0; shift -= 4) *output++ = "0123456789ABCDEF"[unit >> shift & 15];
  return output;
}

}  // namespace

const char* DecodeJsonString(const char* cursor, const char* end, OutputBuffer& text, bool accepts_surrogates) {
  constexpr int kWidth = 32;
  text.Clear();
  if (cursor >= end) return nullptr;
  // No character is longer than its spelling.
  char* output = text.Reserve(end - cursor + kWidth);
  while (true) {
    const ByteBlock<kWidth> block(cursor);
    const int plain_size = std::countr_zero(static_cast<uint32_t>(block.FindBelowOrAnyOf(0, '"', '\\')));
    std::memcpy(output, cursor, kWidth);
    output += plain_size;
    cursor += plain_size;
    while (cursor < end && (*cursor == '\\' || static_cast<int8_t>(*cursor) < 0)) {
      output = DecodeSpecialCharacter(cursor, end, accepts_surrogates, output);
      if (output == nullptr) return nullptr;
    }
    if (cursor >= end) return nullptr;
    if (*cursor == '"') break;
  }
  text.Commit(output);
  return cursor + 1;
}

void AppendJsonString(std::string_view text, bool escapes_supplementary, OutputBuffer& output) {
  constexpr size_t kMaxExpansion = 6;
  char* target = output.Reserve(text.size() * kMaxExpansion + 2);
  *target++ = '"';
  const char* end = text.data() + text.size();
  for (const char* cursor = text.data(); cursor != end;) {
    const auto byte = static_cast<uint8_t>(*cursor);
    if (escapes_supplementary && StartsWithSurrogate({cursor, end})) {
      target = WriteUnicodeEscape(ConsumeMultibyte(cursor, end), target);
      continue;
    }
    if (byte >= 0xF0 && escapes_supplementary) {
      if (const int32_t code_point = ConsumeMultibyte(cursor, end); code_point != kInvalid) {
        target = WriteUnicodeEscape(0xD800 | (code_point - kFirstSupplementary) >> 10, target);
        target = WriteUnicodeEscape(0xDC00 | (code_point & 0x3FF), target);
        continue;
      }
    }
    if (byte >= ' ' && byte != '"' && byte != '\\') {
      *target++ = *cursor;
    } else if (const size_t index = kEscapedCharacters.find(*cursor); index != std::string_view::npos) {
      *target++ = '\\';
      *target++ = kEscapeLetters[index];
    } else {
      target = WriteUnicodeEscape(byte, target);
    }
    ++cursor;
  }
  *target++ = '"';
  output.Commit(target);
}

}  // namespace lockstep
