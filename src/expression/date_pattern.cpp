#include "expression/date_pattern.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "common/error.h"

namespace lockstep {
namespace {

using Token = DatePattern::Token;

void AppendLiteral(char character, std::vector<Token>& tokens) {
  if (tokens.empty() || tokens.back().letter != 0) tokens.emplace_back();
  tokens.back().text += character;
}

std::vector<Token> Tokenize(std::string_view pattern, std::string_view reserved_characters) {
  std::vector<Token> tokens;
  bool is_quoted = false;
  for (size_t index = 0; index < pattern.size(); ++index) {
    const char character = pattern[index];
    if (pattern.substr(index).starts_with("''")) {
      AppendLiteral(pattern[index++], tokens);
    } else if (character == '\'') {
      is_quoted = !is_quoted;
    } else if (is_quoted ||
               (!absl::ascii_isalpha(character) && reserved_characters.find(character) == std::string::npos)) {
      AppendLiteral(character, tokens);
    } else if (index > 0 && pattern[index - 1] == character && absl::ascii_isalpha(character)) {
      ++tokens.back().count;
    } else if (index > 0 && pattern[index - 1] == 'p' && !reserved_characters.empty()) {
      tokens.back() = {.letter = character, .count = 1, .padded_width = tokens.back().count};
    } else {
      tokens.push_back({character, 1});
    }
  }
  if (is_quoted) throw PlanError("the date pattern '{}' has an unterminated quote", pattern);
  return tokens;
}

bool IsValidJavaTimeToken(const Token& token) {
  if (token.IsOneOf("[]aFW")) return token.count == 1;
  if (token.IsOneOf("dHhKkmsw")) return token.count <= 2;
  if (token.IsOneOf("GMLQqEeXxZ")) return token.count <= 5;
  if (token.letter == 'B') return token.count == 1 || token.count == 4 || token.count == 5;
  if (token.letter == 'O') return token.count == 1 || token.count == 4;
  if (token.letter == 'V') return token.count == 2;
  if (token.letter == 'z') return token.count <= 4;
  if (token.letter == 'c') return token.count <= 5 && token.count != 2;
  if (token.letter == 'D') return token.count <= 3;
  if (token.letter == 'S') return token.count <= 9;
  return token.IsOneOf("yuYgAnN") && token.count <= 10;
}

// Returns why `token` is refused for any purpose, or "".
std::string_view FindRestriction(const Token& token, bool is_legacy) {
  if (is_legacy)
    return token.IsOneOf("GyYMLwWDdFEuaHkKhmsSzZX") && (token.letter != 'X' || token.count <= 3)
               ? ""
               : "SimpleDateFormat has no such field";
  if (token.letter == 'v') return "its names come from the JVM's locale and time zone data";
  if (token.padded_width > 0 && (token.padded_width < 2 || token.count > 2 || !token.IsOneOf("MLdHkKhms"))) {
    return "only a number of at most two digits can be padded, to at least two characters";
  }
  return IsValidJavaTimeToken(token) ? "" : "DateTimeFormatter has no such field";
}

std::string_view FindFormatRestriction(const Token& token, bool is_legacy) {
  if (is_legacy) return token.letter == 'z' ? "its names come from the JVM's locale and time zone data" : "";
  return token.IsOneOf("XxZOVz") ? "Flink formats a timestamp without an offset, and fails" : "";
}

}  // namespace

DatePattern::DatePattern(std::string_view pattern, Dialect dialect, Purpose purpose)
    : dialect_(dialect), tokens_(Tokenize(pattern, dialect == Dialect::kLegacy ? "" : "[]{}#")) {
  const bool is_legacy = dialect == Dialect::kLegacy;
  int section_depth = 0;
  for (size_t index = 0; index < tokens_.size(); ++index) {
    const Token& token = tokens_[index];
    if (token.letter == 0) continue;
    section_depth += (token.letter == '[') - (token.letter == ']');
    std::string_view reason = section_depth < 0 ? "no optional section is open" : FindRestriction(token, is_legacy);
    if (reason.empty()) {
      reason = purpose == Purpose::kParse ? FindParseRestriction(index, section_depth > 0)
                                          : FindFormatRestriction(token, is_legacy);
    }
    if (reason.empty()) continue;
    throw PlanError("'{}' is not supported in the date pattern '{}': {}", std::string(token.count, token.letter),
                    pattern, reason);
  }
}

int64_t DatePattern::CountTokens(std::string_view letters) const {
  return std::ranges::count_if(tokens_, [&](const Token& token) { return token.IsOneOf(letters); });
}

// Returns "" if the parsers reproduce how Java reads the token and combines it with the others.
std::string_view DatePattern::FindParseRestriction(size_t token_index, bool is_optional) const {
  const bool is_legacy = dialect_ == Dialect::kLegacy;
  const Token& token = tokens_[token_index];
  if (token.IsOneOf("[]")) return "";
  if (!token.IsOneOf(is_legacy ? "yYwMLdDEaHkKhmsSzZX" : "yuYMLdDEaHkKhmsSnXxZOVz") ||
      (!is_legacy && token.IsOneOf("MLE") && token.count == 5)) {
    return "it can only be formatted";
  }
  for (const std::string_view field : {"yuY", "w", "MLD", "dD", "E", "a", "HkKh", "m", "s", "Sn", "zZXxOV"}) {
    if (token.IsOneOf(field) && CountTokens(field) > 1) return "another letter sets the same field";
  }
  if (token.IsOneOf("yuY") && token.count <= 2 && is_legacy) return "the century would depend on the current date";
  if (token.IsOneOf("yuY") && token.count != 2 && token.count != 4) return "a year needs two or four letters";
  if (token.letter == 'D' && CountTokens("yu") == 0) return "it needs a year";
  if (token.letter == 'w' && CountTokens("Y") == 0) return "it needs a week-based year";
  if (token.letter == 'E' && CountTokens("dw") == 0) return "it needs a day of the month";
  if (token.letter == 'a' && CountTokens("HkKh") == 0) return "it needs an hour";
  if (is_legacy) return "";
  if (is_optional &&
      ((token.IsOneOf("yu") && CountTokens("D") > 0) || (token.IsOneOf("HkKh") && CountTokens("a") > 0))) {
    return "it is optional, and another field depends on it";
  }
  size_t next_index = token_index + 1;
  while (next_index < tokens_.size() && tokens_[next_index].IsOneOf("[]")) ++next_index;
  const bool has_variable_width = (token.count == 1 && token.letter != 'S') || token.letter == 'n' ||
                                  (token.letter == 'D' && token.count == 2) ||
                                  (token.IsOneOf("yuY") && token.count == 4 && next_index > token_index + 1);
  const bool precedes_number = next_index < tokens_.size() && tokens_[next_index].IsParsedNumber();
  return token.IsParsedNumber() && has_variable_width && precedes_number
             ? "its width is variable, and a number follows it"
             : "";
}

}  // namespace lockstep
