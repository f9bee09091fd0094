#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/bytes.h"

// Indexing of UTF-8 text by code points and by Java's UTF-16 code units.
namespace lockstep {

constexpr bool IsContinuationByte(char byte) { return (static_cast<uint8_t>(byte) & 0xC0) == 0x80; }

// Whether `byte` starts a code point that is a surrogate pair in UTF-16.
constexpr bool IsSupplementaryLeadByte(char byte) { return static_cast<uint8_t>(byte) >= 0xF0; }

inline bool IsAscii(std::string_view text) {
  uint64_t bits = 0;
  for (; text.size() >= sizeof(bits); text.remove_prefix(sizeof(bits))) bits |= LoadUnaligned<uint64_t>(text.data());
  for (const uint8_t byte : text) bits |= byte;
  return (bits & 0x8080808080808080) == 0;
}

inline int64_t CountCodePoints(std::string_view text) {
  return std::ssize(text) - std::ranges::count_if(text, IsContinuationByte);
}

inline int64_t CountUtf16Units(std::string_view text) {
  return CountCodePoints(text) + std::ranges::count_if(text, IsSupplementaryLeadByte);
}

// Returns the first `count` code points, or all of `text` if it has fewer.
inline std::string_view GetPrefix(std::string_view text, int64_t count) {
  if (count >= std::ssize(text)) return text;
  size_t end = 0;
  for (; count >= 8 && end + 8 <= text.size() && IsAscii(text.substr(end, 8)); count -= 8) end += 8;
  for (; count > 0 && end < text.size(); --count) {
    ++end;
    while (end < text.size() && IsContinuationByte(text[end])) ++end;
  }
  return text.substr(0, end);
}

// Returns the last `count` code points, or all of `text` if it has fewer.
inline std::string_view GetSuffix(std::string_view text, int64_t count) {
  size_t begin = text.size();
  for (; count > 0 && begin > 0; --count) {
    --begin;
    while (begin > 0 && IsContinuationByte(text[begin])) --begin;
  }
  return text.substr(begin);
}

// Removes and returns the first code point.
inline std::string_view ConsumeCodePoint(std::string_view& text) {
  const std::string_view code_point = GetPrefix(text, 1);
  text.remove_prefix(code_point.size());
  return code_point;
}

// Returns the first code point of `text`, which is not empty, or U+FFFD if it is malformed.
int32_t DecodeCodePoint(std::string_view text);

// Encodes a surrogate in WTF-8.
void AppendCodePoint(int32_t code_point, std::string& output);

// What a function does with half of a surrogate pair in its result. The planner knows which one Flink's consumer sees.
enum class HalfPairRule {
  kFail,
  kErase,  // It becomes '?', as in Java's UTF-8 encoder.
  kKeep,   // In WTF-8.
};

// Applies kErase or kKeep to the surrogates in `text`, which is WTF-8. Adjacent halves become one character.
void ApplyHalfPairRule(HalfPairRule rule, std::string& text);

// Throws JobError. Flink outputs such a half as an escape or as '?', depending on the operators that follow.
[[noreturn]] void FailOnHalfSurrogatePair(std::string_view text);

// Replaces each decimal digit of the Basic Multilingual Plane by its ASCII form, as Java's number parsers accept all.
std::string ConvertDigitsToAscii(std::string_view text);

// Appends the UTF-16 code units from `begin` up to `end`. If that cuts a pair, kFail calls
// FailOnHalfSurrogatePair, and the other rules leave the half for ApplyHalfPairRule.
void AppendUtf16Range(std::string_view text, int64_t begin, int64_t end, HalfPairRule rule, std::string& output);

// String.compareTo. Returns a negative number, zero or a positive number.
int CompareAsUtf16(std::string_view left, std::string_view right);

// new String(bytes, UTF_8): each malformed sequence becomes U+FFFD.
void AppendValidUtf8(std::string_view bytes, std::string& output);

inline std::string ConvertToValidUtf8(std::string_view bytes) {
  std::string text;
  AppendValidUtf8(bytes, text);
  return text;
}

}  // namespace lockstep
