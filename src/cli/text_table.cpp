#include "cli/text_table.h"

#include <absl/time/time.h>
#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>

#include "types/order_key.h"

namespace lockstep {

std::string FormatTable(const std::vector<TextRow>& rows) {
  std::vector<size_t> widths(rows.front().size());
  for (const TextRow& row : rows) {
    for (size_t column = 0; column < row.size(); ++column)
      widths[column] = std::max(widths[column], row[column].size());
  }
  std::string text;
  for (const TextRow& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      text += fmt::format("  {:<{}}", row[column], column + 1 < row.size() ? widths[column] : 1);
    }
    text += '\n';
  }
  return text;
}

std::string MakePrintable(std::string text) {
  // The second alternative is the UTF-8 form of the C1 controls.
  static const RE2 kControl(R"([\x00-\x08\x0b-\x1f\x7f]|\xc2[\x80-\x9f])", RE2::Latin1);
  static const RE2 kUnindentedLine(R"(\n([^ \n]))", RE2::Latin1);
  RE2::GlobalReplace(&text, kControl, "?");
  RE2::GlobalReplace(&text, kUnindentedLine, "\n  \\1");
  return text;
}

std::string FormatWatermark(int64_t watermark) {
  if (watermark == kMinWatermark) return "-";
  if (watermark == kMaxWatermark) return "end of input";
  return absl::FormatTime("%Y-%m-%d %H:%M:%E3S", absl::FromUnixMillis(watermark), absl::UTCTimeZone());
}

}  // namespace lockstep
