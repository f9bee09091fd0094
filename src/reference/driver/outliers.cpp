#include "reference/driver/outliers.h"

#include <algorithm>
#include <deque>
#include <optional>

#include "types/calendar.h"

namespace lockstep {
namespace {

constexpr size_t kLookaheadRowCount = 16384;
constexpr size_t kRefutingRowCount = 8;
constexpr int64_t kEndOfPartitionThresholdMs = kMillisPerHour;

// The value of one row's WATERMARK expression.
struct Proposal {
  int64_t position = 0;
  std::optional<int64_t> watermark;
};

bool IsBehind(const std::optional<int64_t>& watermark, int64_t raised_watermark, int64_t distance) {
  return watermark && *watermark < raised_watermark - distance;
}

// `later_rows` are the partition's next rows, up to kLookaheadRowCount. `reaches_end` tells if the partition ends
// there.
bool IsOutlier(int64_t watermark, int64_t raised_watermark, int64_t threshold_ms,
               const std::deque<Proposal>& later_rows, bool reaches_end) {
  if (!IsBehind(watermark, raised_watermark, threshold_ms)) return false;
  size_t consecutive_count = 0;
  for (const Proposal& row : later_rows) {
    consecutive_count = IsBehind(row.watermark, raised_watermark, threshold_ms) ? consecutive_count + 1 : 0;
    if (consecutive_count == kRefutingRowCount) return true;
  }
  return reaches_end && !later_rows.empty() && later_rows.size() < kRefutingRowCount &&
         IsBehind(watermark, raised_watermark, kEndOfPartitionThresholdMs) &&
         std::ranges::all_of(
             later_rows,
             [&](const Proposal& row) {
               return IsBehind(row.watermark, raised_watermark, kEndOfPartitionThresholdMs);
             });
}

}  // namespace

std::vector<WatermarkOverride> FindOutliers(TableReader& table, PartitionCursor& cursor, int64_t partition_id,
                                            int64_t stop_position, int64_t threshold_ms,
                                            const std::vector<WatermarkOverride>& overrides) {
  std::vector<WatermarkOverride> outliers;
  std::deque<Proposal> rows;
  auto next_override = overrides.begin();
  int64_t watermark = kMinWatermark;
  while (true) {
    while (rows.size() <= kLookaheadRowCount && cursor.PeekPosition()) {
      const int64_t position = *cursor.PeekPosition();
      rows.push_back({position, table.ComputeWatermark(cursor.TakeRow())});
    }
    if (rows.empty() || rows.front().position >= stop_position) return outliers;
    Proposal row = rows.front();
    rows.pop_front();

    for (; next_override != overrides.end() && next_override->position <= row.position; ++next_override) {
      if (next_override->kind == WatermarkOverride::Kind::kAdvance) {
        watermark = std::max(watermark, next_override->watermark);
      } else if (next_override->position == row.position) {
        row.watermark.reset();
      }
    }
    if (!row.watermark) continue;
    if (IsOutlier(watermark, *row.watermark, threshold_ms, rows, !cursor.PeekPosition() && cursor.HasEnded())) {
      outliers.push_back({WatermarkOverride::Kind::kOutlier, partition_id, row.position, *row.watermark});
    } else {
      watermark = std::max(watermark, *row.watermark);
    }
  }
}

}  // namespace lockstep
