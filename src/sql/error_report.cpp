#include "sql/error_report.h"

#include <absl/strings/ascii.h>
#include <unicode/utf8.h>

#include <algorithm>
#include <vector>

#include "sql/secrets.h"

namespace lockstep {
namespace {

constexpr size_t kContextWidth = 60;  // Code points shown on each side of the column.

// Returns the code points of a line, with control characters as spaces.
std::vector<std::string> SplitLine(std::string_view text, int line_number) {
  if (text.starts_with("\xEF\xBB\xBF")) text.remove_prefix(3);
  for (int line = 1; line < line_number; ++line) text.remove_prefix(std::min(text.find('\n'), text.size() - 1) + 1);
  std::vector<std::string> characters;
  for (const char byte : text.substr(0, text.find('\n'))) {
    if (!U8_IS_TRAIL(byte) || characters.empty()) characters.emplace_back();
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
