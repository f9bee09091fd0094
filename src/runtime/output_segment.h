#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <string>
#include <vector>

namespace lockstep {

// Orders the rows of an output partition (physical/sink_order.h). The tasks of successive epochs can end in any order,
// so the epoch orders the rows of one input partition that have equal ranks.
struct OutputKey {
  int64_t rank = 0;
  uint64_t epoch_number = 0;

  // Orders the results of equal fire times by their local `window_end`, and then by epoch. The distance between the two
  // times takes the upper bits of `epoch_number`.
  static OutputKey ForLocalWindow(int64_t fire_time, int64_t window_end, uint64_t epoch_number) {
    constexpr int kEpochBits = 36;
    constexpr int64_t kMaxDistanceMs = (int64_t{1} << (63 - kEpochBits)) - 1;  // 37 hours exceed any zone's offset.
    const auto distance = static_cast<int64_t>(static_cast<uint64_t>(window_end) - static_cast<uint64_t>(fire_time));
    const auto position = static_cast<uint64_t>(std::clamp(distance, -kMaxDistanceMs, kMaxDistanceMs) + kMaxDistanceMs);
    return {fire_time, (position << kEpochBits) + epoch_number};
  }

  auto operator<=>(const OutputKey& other) const = default;
};

// The key of `row_count` consecutive rows.
struct RepeatedOutputKey {
  OutputKey key;
  size_t row_count = 0;
};

// Output that belongs to a checkpoint. It may be published once that checkpoint is saved.
struct OutputSegment {
  // The `query_index` of the audit trail, whose bytes are JSON lines about late, malformed and outlier records.
  static constexpr int kAuditIndex = -1;

  uint64_t checkpoint_id = 0;
  int query_index = 0;
  std::string staged_bytes;
  std::vector<RepeatedOutputKey> keys;  // Of all rows if the sink has a SinkPartitioner, and otherwise empty.

  size_t GetByteSize() const { return staged_bytes.size() + keys.size() * sizeof(RepeatedOutputKey); }
};

}  // namespace lockstep
