#include "expression/similar_pattern.h"

#include <absl/strings/ascii.h>

#include "common/error.h"

namespace lockstep {
namespace {

bool IsMetacharacter(char character) {
  return std::string_view("[]()|^-+*_%?{}").find(character) != std::string_view::npos;
}

// Consumes a class such as [:DIGIT:], and returns its Java form. Returns "" if `text` starts with none.
std::string_view ConsumeNamedClass(std::string_view& text) {
  constexpr std::pair<const char*, const char*> kClasses[] = {
      {"[:alpha:]", "\\p{Alpha}"}, {"[:upper:]", "\\p{Upper}"}, {"[:lower:]", "\\p{Lower}"}, {"[:digit:]", "\\d"},
      {"[:alnum:]", "\\p{Alnum}"}, {"[:space:]", " "},          {"[:whitespace:]", "\\s"}};
  for (const auto& [name, translation] : kClasses) {
    if (!text.starts_with(name) && !text.starts_with(absl::AsciiStrToUpper(name))) continue;
    text.remove_prefix(std::string_view(name).size());
    return translation;
  }
  return "";
}

}  // namespace

// Characters that are not listed here keep their meaning in a regular expression, even '.', as in Flink.
std::string TranslateSimilarPattern(std::string_view pattern, std::optional<char> escape) {
  std::string regex;
  bool is_in_class = false;
  int group_depth = 0;
  for (std::string_view rest = pattern; !rest.empty();) {
    if (const std::string_view named_class = is_in_class ? ConsumeNamedClass(rest) : ""; !named_class.empty()) {
      regex += named_class;
      continue;
    }
    const char character = rest.front();
    rest.remove_prefix(1);
    bool is_valid = true;
    if (character == escape) {
      is_valid = !rest.empty() && (IsMetacharacter(rest.front()) || rest.front() == escape);
      if (is_valid && IsMetacharacter(rest.front()) && rest.front() != '_') regex += '\\';
      regex += rest.substr(0, 1);
      rest.remove_prefix(is_valid ? 1 : 0);
    } else if (is_in_class) {
      is_in_class = character != ']';
      is_valid = !is_in_class || character == '-' || character == '^' || !IsMetacharacter(character);
      regex += character;
    } else if (character == '%' || character == '_') {
      regex += character == '%' ? "(?:[\\s\\S]*)" : ".";
    } else {
      is_in_class = character == '[';
      group_depth += (character == '(') - (character == ')');
      is_valid = character != ']' && group_depth >= 0;
      if (character == '\\' || character == '$') regex += '\\';
      regex += character;
    }
    if (!is_valid) throw PlanError("the SIMILAR TO pattern '{}' has a misplaced '{}'", pattern, character);
  }
  return "\\A(?:" + regex + ")\\z";
}

}  // namespace lockstep
