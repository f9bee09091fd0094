#include "expression/json_path.h"

#include <absl/strings/ascii.h>
#include <unicode/utf16.h>

#include <algorithm>
#include <charconv>
#include <regex>
#include <span>

#include "common/error.h"
#include "expression/text_parsing.h"
#include "expression/utf8.h"

namespace lockstep {
namespace {

// Jackson's default limits.
constexpr int kMaxDepth = 1000;
constexpr size_t kMaxNumberSize = 1000;
constexpr size_t kMaxPathSize = 1000;
constexpr std::string_view kEscapeLetters = "\"\\/bfnrt";

// Validates one value and records the part of it that a path selects. simdjson cannot replace it: that rejects trailing
// text, integers beyond 64 bits and unpaired surrogates, which Jackson accepts.
class JsonScanner {
 public:
  explicit JsonScanner(std::string_view document) : rest_(document) {}

  std::optional<std::string_view> Find(std::span<const JsonPath::Step> steps) {
    if (!ScanValue(steps, true, 0)) return std::nullopt;
    // A literal at the root must end at a delimiter.
    const bool is_self_delimited = last_value_start_ == '{' || last_value_start_ == '[' || last_value_start_ == '"';
    if (is_self_delimited || rest_.empty() || absl::ascii_isspace(rest_.front())) return match_;
    return absl::ascii_isalpha(last_value_start_) && !absl::ascii_isalnum(rest_.front()) ? match_ : std::nullopt;
  }

  std::vector<JsonMember> ListMembers() {
    const bool is_object = rest_.front() == '{';
    rest_.remove_prefix(1);
    std::vector<JsonMember> members;
    while (ScanValue({}, true, 0)) {
      JsonMember& member = members.emplace_back();
      if (is_object) member.key = *match_;
      if (ConsumeToken(':')) ScanValue({}, true, 0);
      member.value = *match_;
      ConsumeToken(',');
    }
    return members;
  }

 private:
  void SkipWhitespace() {
    while (!rest_.empty() && (rest_[0] == ' ' || rest_[0] == '\n' || rest_[0] == '\r' || rest_[0] == '\t'))
      rest_.remove_prefix(1);
  }

  bool ConsumeToken(char token) {
    SkipWhitespace();
    return ConsumeCharacter(rest_, token);
  }

  bool ScanString() {
    if (!ConsumeCharacter(rest_, '"')) return false;
    for (size_t index = 0; index < rest_.size() && static_cast<uint8_t>(rest_[index]) >= ' '; ++index) {
      if (rest_[index] == '"') return rest_.remove_prefix(index + 1), true;
      if (rest_[index] != '\\') continue;
      if (++index == rest_.size()) return false;
      if (rest_[index] != 'u' ? kEscapeLetters.find(rest_[index]) == std::string_view::npos
                              : std::ranges::count_if(rest_.substr(index + 1, 4), absl::ascii_isxdigit) != 4) {
        return false;
      }
    }
    return false;
  }

  bool ScanNumber() {
    ConsumeCharacter(rest_, '-');
    const std::string_view digits = ConsumeAsciiDigits(rest_);
    if (digits.empty() || digits.size() > kMaxNumberSize || (digits.size() > 1 && digits[0] == '0')) return false;
    if (ConsumeCharacter(rest_, '.') && ConsumeAsciiDigits(rest_).empty()) return false;
    if (!ConsumeCharacter(rest_, 'e') && !ConsumeCharacter(rest_, 'E')) return true;
    if (!ConsumeCharacter(rest_, '-')) ConsumeCharacter(rest_, '+');
    return ParseUnsignedInt(ConsumeAsciiDigits(rest_)).has_value();
  }

  bool ScanScalar() {
    for (const std::string_view literal : {"true", "false", "null"}) {
      if (rest_.starts_with(literal)) return rest_.remove_prefix(literal.size()), true;
    }
    return rest_.starts_with('"') ? ScanString() : ScanNumber();
  }

  static bool IsKey(std::string_view token, const std::string& name) {
    if (token.find('\\') == std::string_view::npos) return token.substr(1, token.size() - 2) == name;
    std::string key;
    AppendUnescapedJsonString(token, key);
    return key == name;
  }

  // `steps` is empty if nothing inside the container is selected.
  bool ScanContainer(char closing, std::span<const JsonPath::Step> steps, int depth) {
    if (depth >= kMaxDepth) return false;
    if (ConsumeToken(closing)) return true;
    int64_t index = 0;
    do {
      bool is_selected = !steps.empty() && steps[0].index() == (closing == '}' ? 0 : 1);
      if (closing == '}') {
        SkipWhitespace();
        const char* key = rest_.begin();
        if (!ScanString()) return false;
        is_selected = is_selected && IsKey({key, rest_.begin()}, std::get<std::string>(steps[0]));
        if (!ConsumeToken(':')) return false;
      } else {
        is_selected = is_selected && std::get<int64_t>(steps[0]) == index++;
      }
      if (is_selected) match_.reset();
      if (!ScanValue(steps.subspan(is_selected ? 1 : steps.size()), is_selected, depth + 1)) return false;
    } while (ConsumeToken(','));
    return ConsumeToken(closing);
  }

  bool ScanValue(std::span<const JsonPath::Step> steps, bool is_selected, int depth) {
    SkipWhitespace();
    const char* begin = rest_.begin();
    const bool is_valid = ConsumeCharacter(rest_, '{')   ? ScanContainer('}', steps, depth)
                          : ConsumeCharacter(rest_, '[') ? ScanContainer(']', steps, depth)
                                                         : ScanScalar();
    if (!is_valid) return false;
    if (is_selected && steps.empty()) match_ = {begin, rest_.begin()};
    last_value_start_ = *begin;
    return true;
  }

  std::string_view rest_;
  std::optional<std::string_view> match_;
  char last_value_start_ = 0;
};

UChar32 ConsumeUnicodeEscape(std::string_view& text) {
  UChar32 unit = 0;
  std::from_chars(text.begin() + 2, text.begin() + 6, unit, 16);
  text.remove_prefix(6);
  return unit;
}

}  // namespace

JsonPath::JsonPath(std::string_view path) {
  static const std::regex kRoot(R"(^(?:\s*(?:(lax)|strict)\s+)?\$)", std::regex::icase);
  static const std::regex kStep(R"(^(?:\.([^\s.\[\]()*$@?'"\\]+)|\.?\['([^'\\]*)'\]|\[(\d{1,9})\]))");
  if (path.size() > kMaxPathSize) throw PlanError("a JSON path is longer than {} bytes", kMaxPathSize);
  std::cmatch match;
  auto consume_next = [&, cursor = path.begin()](const std::regex& syntax) mutable {
    if (!std::regex_search(cursor, path.end(), match, syntax)) {
      throw PlanError("the JSON path '{}' is not supported: expected $ followed by .name, ['name'] or [index]", path);
    }
    cursor = match[0].second;
  };
  consume_next(kRoot);
  is_lax_ = match[1].matched;
  while (match[0].second != path.end()) {
    consume_next(kStep);
    steps_.push_back(match[3].matched ? Step(std::stoll(match[3])) : Step(match.str(match[1].matched ? 1 : 2)));
  }
}

std::optional<std::string_view> JsonPath::Find(std::string_view document) const {
  return JsonScanner(document).Find(steps_);
}

std::vector<JsonMember> ListJsonMembers(std::string_view container) { return JsonScanner(container).ListMembers(); }

bool AppendUnescapedJsonString(std::string_view token, std::string& output) {
  bool is_well_formed = true;
  std::string_view text = token.substr(1, token.size() - 2);
  for (size_t offset = 0; (offset = text.find('\\')) != std::string_view::npos;) {
    output.append(text, 0, offset);
    text.remove_prefix(offset);
    if (text[1] != 'u') {
      output += "\"\\/\b\f\n\r\t"[kEscapeLetters.find(text[1])];
      text.remove_prefix(2);
      continue;
    }
    UChar32 code_point = ConsumeUnicodeEscape(text);
    if (std::string_view rest = text; U16_IS_LEAD(code_point) && rest.starts_with("\\u")) {
      if (const UChar32 trail = ConsumeUnicodeEscape(rest); U16_IS_TRAIL(trail)) {
        code_point = U16_GET_SUPPLEMENTARY(code_point, trail);
        text = rest;
      }
    }
    is_well_formed &= !U16_IS_SURROGATE(code_point);
    AppendCodePoint(code_point, output);
  }
  output += text;
  return is_well_formed;
}

}  // namespace lockstep
