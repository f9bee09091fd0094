#pragma once

#include "formats/format.h"
#include "formats/json/json_string.h"
#include "formats/json/json_tokenizer.h"
#include "formats/text/scalar_reader.h"
#include "formats/utf8_validation.h"

// The parts of JSON's grammar that the fast paths share. Every position that is passed on is at most the record's end,
// so that the padding covers each load. A result of nullptr leaves the decision to JsonParser.
namespace lockstep {

inline constexpr size_t kMaxSkippedJsonDepth = 64;

// Returns the first quote, backslash or byte outside ASCII from `text`, or a position at or after `end`.
template <int Width = 32>
LOCKSTEP_INLINE inline const char* FindPlainStringEnd(const char* text, const char* end) {
  for (;; text += Width) {
    const uint64_t special = ByteBlock<Width>(text).FindBelowOrAnyOf(0, '"', '\\');
    if (special != 0) return text + std::countr_zero(special);
    if (text + Width >= end) return end;
  }
}

// Returns the closing quote of the string whose content starts at `text`, if that is valid UTF-8 without an escape.
LOCKSTEP_INLINE inline const char* FindUnescapedStringEnd(const char* text, const char* end) {
  constexpr int kWidth = 64;
  for (const char* position = text; position < end; position += kWidth) {
    const uint64_t stops = ByteBlock<kWidth>(position).FindAnyOf('"', '\\');
    if (stops == 0) continue;
    const char* stop = position + std::countr_zero(stops);
    return stop < end && *stop == '"' && IsUtf8({text, stop}) ? stop : nullptr;
  }
  return nullptr;
}

// Reads the usual spelling of a JSON value of `Kind` at `text`, which is not past `end`. Returns its end, which the
// caller checks against `end`, or nullptr.
template <ScalarKind Kind>
LOCKSTEP_INLINE inline const char* ReadUsualJsonValue(ScalarReader& reader, const char* text, const char* end,
                                                      uint32_t row) {
  if constexpr (Kind == ScalarKind::kString || Kind == ScalarKind::kDate || Kind == ScalarKind::kTimestamp) {
    if (*text++ != '"') return nullptr;
    const char* quote = Kind == ScalarKind::kString ? FindPlainStringEnd(text, end) : reader.Read<Kind>(text, row);
    if (quote == nullptr || quote >= end || *quote != '"') return nullptr;
    if constexpr (Kind == ScalarKind::kString) reader.StoreString(text, quote - text, row);
    return quote + 1;
  } else {
    return reader.Read<Kind>(text, row);
  }
}

LOCKSTEP_INLINE inline const char* SkipJsonWhitespace(const char* text, const char* end) {
  while (*text <= ' ' && text < end && IsJsonWhitespace(*text)) [[unlikely]] {
    ++text;
  }
  return text;
}

// Skips whitespace and, if it is next, `character` with the whitespace after it.
LOCKSTEP_INLINE inline bool ConsumeJsonSeparator(char character, const char*& text, const char* end) {
  if (*text != character) text = SkipJsonWhitespace(text, end);
  if (*text != character || text == end) return false;
  text = SkipJsonWhitespace(text + 1, end);
  return true;
}

// Reads the members of the object or array that opens at `text`, each with `read_member(position)`.
template <typename ReadMember>
LOCKSTEP_INLINE inline const char* ReadJsonMembers(const char* text, const char* end, const ReadMember& read_member) {
  const char closer = *text == '{' ? '}' : ']';
  text = SkipJsonWhitespace(text + 1, end);
  if (*text != closer) {
    do {
      text = read_member(text);
      if (text == nullptr) return nullptr;
    } while (ConsumeJsonSeparator(',', text, end));
  }
  return text < end && *text == closer ? text + 1 : nullptr;
}

// Returns the end of the short number without an exponent at `text`.
LOCKSTEP_INLINE inline const char* FindPlainNumberEnd(const char* text) {
  return ScalarReader().Read<ScalarKind::kDouble>(text, 0);
}

// Reads a member's name and its colon, and returns the start of its value. `name` is padded, and may be in `buffer`.
LOCKSTEP_INLINE inline const char* ReadJsonName(const char* text, const char* end, OutputBuffer& buffer,
                                                std::string_view& name, bool accepts_surrogates = true) {
  if (*text != '"' || text == end) return nullptr;
  const char* position = FindPlainStringEnd(text + 1, end);
  if (position >= end) return nullptr;
  name = {text + 1, position};
  if (*position++ != '"') [[unlikely]] {
    position = DecodeJsonString(text + 1, end, buffer, accepts_surrogates);
    if (position == nullptr) return nullptr;
    buffer.Reserve(Record::kPadding);
    name = buffer.view();
  }
  return ConsumeJsonSeparator(':', position, end) ? position : nullptr;
}

// Validates the value at `text`, and returns its end. It overwrites `buffer`.
const char* SkipJsonValue(const char* text, const char* end, OutputBuffer& buffer, size_t depth = 0);

}  // namespace lockstep
