#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

#include "native/join/join_predicate.h"
#include "types/order_key.h"

namespace lockstep {

// One input of an interval join. The terms are those of section 9 of docs/flink-semantics.md.
struct IntervalJoinSide {
  IntervalJoinSide(const LogicalNode& node, size_t side);

  // The value to which an eviction at `watermark` sets the side's `expiration`.
  int64_t GetExpiration(int64_t watermark) const {
    return watermark == kMaxWatermark ? kMaxWatermark : std::max<int64_t>(watermark, 0) - reach - 1;
  }

  // The least watermark at which an eviction removes a row with event time `time`.
  int64_t GetExpiryTime(int64_t time) const { return time + reach + 1; }

  // Whether a row with event time `time` may miss a partner that has been evicted, or was never cached.
  bool IsLate(int64_t time, int64_t watermark) const { return time - (is_late_at_watermark ? 1 : 0) < watermark; }

  // `rows` starts with the input columns.
  Batch PrependKeyColumns(Batch rows) const;

  // Rows are stored with their key columns first.
  std::vector<int> stored_columns;
  std::vector<int> stored_indexes;  // By input column.
  std::vector<DataType> stored_types;
  size_t key_column_count = 0;
  int time_index = 0;  // Among the stored columns.
  int64_t reach = 0;
  bool is_outer = false;
  bool is_late_at_watermark = false;
};

// What the operators of one IntervalJoinNode share. Immutable.
struct IntervalJoinProgram {
  explicit IntervalJoinProgram(const LogicalNode& node);

  int64_t ToOutputWatermark(int64_t watermark) const { return ShiftWatermark(watermark, -GetLag()); }
  int64_t ToInputWatermark(int64_t watermark) const { return ShiftWatermark(watermark, GetLag()); }
  ColumnPtr ToOutputWatermarks(std::span<const int64_t> watermarks) const;

  std::array<IntervalJoinSide, 2> sides;
  JoinPredicate predicate;

 private:
  int64_t GetLag() const { return std::max(sides[kLeftSide].reach, sides[kRightSide].reach); }

  static int64_t ShiftWatermark(int64_t watermark, int64_t distance) {
    return watermark == kMinWatermark || watermark == kMaxWatermark ? watermark : watermark + distance;
  }
};

}  // namespace lockstep
