#include "connectors/gap_acknowledgement.h"

#include <fmt/format.h>

#include <algorithm>

#include "expression/text_parsing.h"
#include "types/timestamp_text.h"

namespace lockstep {
namespace {

constexpr const char* kOptionKey = "sink.gaps.acknowledged-until";

// A gap without an end counts as ending at 9999-12-31 00:00:00, so that the option can express it.
int64_t GetEndTime(const OutputGap& gap) { return std::min<int64_t>(gap.until_window_start, 253'402'214'400'000); }

}  // namespace

void AcknowledgeGaps(OptionReader& options, std::span<OutputGap> gaps) {
  const std::optional<std::string> text = options.FindString(kOptionKey);
  if (!text) return;
  const std::optional<Timestamp> time = ParseTimestampText(*text, 3);
  if (!time) options.RefuseOption(kOptionKey, "expected a local time such as '2027-01-06 12:00:00'");
  for (OutputGap& gap : gaps) gap.is_acknowledged |= GetEndTime(gap) <= time->millis;
}

std::string DescribeUnacknowledgedGap(const OutputGap& gap) {
  std::string end_time;
  AppendTimestamp({GetEndTime(gap)}, ' ', 0, end_time);
  return fmt::format("the sink's completeness marker stays before the gap until its table has '{}' = '{}'", kOptionKey,
                     end_time);
}

}  // namespace lockstep
