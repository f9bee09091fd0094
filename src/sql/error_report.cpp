#include "sql/error_report.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <vector>

namespace lockstep {
namespace {

constexpr size_t kContextWidth = 60;  // Code points shown on each side of the column.

bool SuggestsSecret(std::string_view text) {
  static constexpr std::array<std::string_view, 9> kWords = {
      "password", "secret", "token", "jaas", "credential", "user-info", "user.info", "access-key", ".key"};
  const std::string lower_text = absl::AsciiStrToLower(std::string(text));
  return std::ranges::any_of(kWords, [&](std::string_view word) { return lower_text.find(word) != std::string::npos; });
}

bool IsContinuationByte(char byte) { return (byte & 0xc0) == 0x80; }

// Replaces each code point of a secret with an asterisk. It cannot use the lexer, since the text may be invalid: any
// text between two quotes is hidden if it is a URL with credentials, or follows a suspicious key and an equals sign.
std::string HideSecrets(std::string_view sql) {
  std::string result;
  std::array<std::string_view, 2> previous;  // The two segments before the current one.
  bool continues_secret = false;
  while (!sql.empty()) {
    const std::string_view segment = sql.substr(0, sql.find('\''));
    const bool is_value = previous[1].find_first_not_of("= \t\r\n") == std::string_view::npos;
    const bool is_url_with_credentials = segment.find('@', segment.find("://")) != std::string_view::npos;
    const bool is_secret = continues_secret || (is_value && SuggestsSecret(previous[0])) || is_url_with_credentials;
    for (const char byte : segment) {
      if (!is_secret || !IsContinuationByte(byte)) result += is_secret && byte != '\n' ? '*' : byte;
    }
    sql.remove_prefix(segment.size());
    continues_secret = is_secret && sql.starts_with("''");
    const size_t quote_count = continues_secret ? 2 : std::min<size_t>(1, sql.size());
    result.append(quote_count, continues_secret ? '*' : '\'');
    sql.remove_prefix(quote_count);
    previous = {previous[1], segment};
  }
  return result;
}

// Returns the code points of a line, with control characters as spaces.
std::vector<std::string> SplitLine(std::string_view text, int line_number) {
  if (text.starts_with("\xEF\xBB\xBF")) text.remove_prefix(3);
  for (int line = 1; line < line_number; ++line) text.remove_prefix(std::min(text.find('\n'), text.size() - 1) + 1);
  std::vector<std::string> characters;
  for (const char byte : text.substr(0, text.find('\n'))) {
    if (!IsContinuationByte(byte) || characters.empty()) characters.emplace_back();
    characters.back() += absl::ascii_iscntrl(byte) ? ' ' : byte;
  }
  return characters;
}

}  // namespace

std::string FormatPlanError(const PlanError& error, std::string_view file_name, std::string_view sql) {
  const SqlLocation location = error.location();
  if (location.line == 0) return fmt::format("{}: {}", file_name, error.what());
  const std::vector<std::string> characters = SplitLine(HideSecrets(sql), location.line);
  const size_t column = std::min<size_t>(std::max(location.column, 1) - 1, characters.size());
  const size_t begin = column > 2 * kContextWidth ? column - kContextWidth : 0;
  const size_t end = std::min(characters.size(), std::max(column, kContextWidth) + kContextWidth);
  const std::string_view prefix = begin > 0 ? "..." : "";
  return fmt::format("{}:{}:{}: {}\n  {}{}{}\n  {:>{}}", file_name, location.line, location.column, error.what(),
                     prefix, fmt::join(characters.begin() + begin, characters.begin() + end, ""),
                     end < characters.size() ? "..." : "", '^', prefix.size() + column - begin + 1);
}

}  // namespace lockstep
