#include "cli/text_table.h"

#include <absl/time/time.h>
#include <fmt/format.h>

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
  std::ranges::replace_if(text, [](unsigned char byte) { return (byte < ' ' && byte != '\n') || byte == 0x7f; }, '?');
  return text;
}

std::string FormatWatermark(int64_t watermark) {
  if (watermark == kMinWatermark) return "-";
  if (watermark == kMaxWatermark) return "end of input";
  return absl::FormatTime("%Y-%m-%d %H:%M:%E3S", absl::FromUnixMillis(watermark), absl::UTCTimeZone());
}

}  // namespace lockstep
