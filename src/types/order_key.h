#pragma once

#include <compare>
#include <cstdint>
#include <limits>

namespace lockstep {

// Watermarks are milliseconds since 1970.
inline constexpr int64_t kMinWatermark = std::numeric_limits<int64_t>::min();
inline constexpr int64_t kMaxWatermark = std::numeric_limits<int64_t>::max();

// A partition id combines a table's declaration index with a partition index, and sorts by both.
inline constexpr int kPartitionIndexBits = 20;
constexpr int64_t MakePartitionId(int64_t table_index, int64_t partition_index) {
  return table_index << kPartitionIndexBits | partition_index;
}
constexpr int GetTableIndex(int64_t partition_id) { return static_cast<int>(partition_id >> kPartitionIndexBits); }
constexpr int GetPartitionIndex(int64_t partition_id) {
  return static_cast<int>(partition_id & ((1 << kPartitionIndexBits) - 1));
}

// A position combines a record's offset with the index of a row in that record: a JSON array holds several rows.
inline constexpr int kRowIndexBits = 20;
inline constexpr int64_t kMaxRowsPerRecord = int64_t{1} << kRowIndexBits;
inline constexpr int64_t kMaxOffset = std::numeric_limits<int64_t>::max() >> kRowIndexBits;
constexpr int64_t MakePosition(int64_t offset, int64_t row_index = 0) { return offset << kRowIndexBits | row_index; }
constexpr int64_t GetOffset(int64_t position) { return position >> kRowIndexBits; }

// A row's rank in the canonical order.
struct OrderKey {
  int64_t watermark = kMinWatermark;  // Of the row's own partition, before the row.
  int64_t partition_id = -1;
  int64_t position = 0;

  auto operator<=>(const OrderKey& other) const = default;
};

// A decision about a partition's watermark that its records do not determine. Both engines replay it.
struct WatermarkOverride {
  enum class Kind : uint8_t {
    // Raises the watermark to `watermark` before the first row at or after `position`. It is a step of the canonical
    // order of its own, with the order key (watermark before it, partition_id, position).
    kAdvance,
    // The row at `position` is a timestamp outlier that proposed `watermark`, and does not move the watermark.
    kOutlier,
  };

  Kind kind = Kind::kAdvance;
  int64_t partition_id = 0;
  int64_t position = 0;
  int64_t watermark = kMinWatermark;

  auto operator<=>(const WatermarkOverride& other) const = default;
};

}  // namespace lockstep
