#include "expression/like_pattern.h"

#include <span>

#include "expression/utf8.h"

namespace lockstep {
namespace {

constexpr char kAnyCharacter = '\xFF';

// Flink translates '_' into the '.' of a Java regular expression, which does not match these.
bool IsLineTerminator(std::string_view code_point) {
  return code_point == "\n" || code_point == "\r" || code_point == "\u0085" || code_point == "\u2028" ||
         code_point == "\u2029";
}

// If `text` starts with a match of `segment`, removes that match.
bool ConsumeSegment(std::string_view& text, std::string_view segment) {
  std::string_view rest = text;
  for (const char byte : segment) {
    if (rest.empty() || (byte == kAnyCharacter ? IsLineTerminator(ConsumeCodePoint(rest)) : rest.front() != byte))
      return false;
    if (byte != kAnyCharacter) rest.remove_prefix(1);
  }
  text = rest;
  return true;
}

// Removes the text through the first match of `segment`.
bool SkipPastSegment(std::string_view& text, std::string_view segment, bool has_character_wildcard) {
  if (!has_character_wildcard) {
    const size_t offset = text.find(segment);
    if (offset != std::string_view::npos) text.remove_prefix(offset + segment.size());
    return offset != std::string_view::npos;
  }
  while (!ConsumeSegment(text, segment)) {
    if (ConsumeCodePoint(text).empty()) return false;
  }
  return true;
}

}  // namespace

std::optional<LikePattern> LikePattern::Compile(std::string_view pattern, std::string_view escape) {
  LikePattern result;
  while (!pattern.empty()) {
    std::string_view code_point = ConsumeCodePoint(pattern);
    if (code_point == escape) {
      code_point = ConsumeCodePoint(pattern);
      if (code_point != escape && code_point != "%" && code_point != "_") return std::nullopt;
      result.segments_.back() += code_point;
    } else if (code_point == "%") {
      result.segments_.emplace_back();
    } else if (code_point == "_") {
      result.segments_.back() += kAnyCharacter;
      result.has_character_wildcard_ = true;
    } else {
      result.segments_.back() += code_point;
    }
  }
  return result;
}

bool LikePattern::Matches(std::string_view text) const {
  if (!ConsumeSegment(text, segments_.front())) return false;
  if (segments_.size() == 1) return text.empty();
  for (const std::string& segment : std::span(segments_).subspan(1, segments_.size() - 2)) {
    if (!SkipPastSegment(text, segment, has_character_wildcard_)) return false;
  }
  if (!has_character_wildcard_) return text.ends_with(segments_.back());
  std::string_view suffix = GetSuffix(text, CountCodePoints(segments_.back()));
  return ConsumeSegment(suffix, segments_.back());
}

}  // namespace lockstep
