#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "common/bytes.h"
#include "types/batch.h"
#include "types/ttl_clock.h"

namespace lockstep {

// In a row of SourceStep::kWatermarkOutput that reports a ClockTick, a value up to this one replaces the node index.
inline constexpr int64_t kMaxTickIndex = -2;
constexpr int64_t EncodeTickIndex(ClockTick::Kind kind) { return kMaxTickIndex - static_cast<int64_t>(kind); }
constexpr ClockTick DecodeTick(int64_t tick_index, int64_t time_ms) {
  return {static_cast<ClockTick::Kind>(kMaxTickIndex - tick_index), time_ms};
}

// A scan, or a stateful operator whose inputs are the scans and stateful operators next below it.
struct WatermarkNode {
  std::vector<size_t> input_indexes;
  std::vector<int> table_indexes;  // Of the scans at or below it, ascending.
  int64_t delay_ms = 0;            // Of its output watermark.
  bool skips_idle_inputs = false;  // See plan/idle_inputs.h.

  auto operator<=>(const WatermarkNode& other) const = default;
};

// The watermarks inside one subtree of a query in append order. An operator's watermark is the least output watermark
// of its inputs, and at least its floor, which it has reached while it skipped idle inputs. A scan has only a floor.
// Not thread-safe.
class WatermarkTree {
 public:
  // `nodes` has the scans from left to right, and then the operators in post-order.
  explicit WatermarkTree(std::vector<WatermarkNode> nodes);

  const std::vector<WatermarkNode>& nodes() const { return nodes_; }
  size_t root_index() const { return nodes_.size() - 1; }

  // Returns whether `watermark` exceeds the floor so far.
  bool RaiseFloor(size_t node_index, int64_t watermark);
  // Applies one row of the root's SourceStep::kWatermarkOutput. Each attempt begins by repeating the restored floors.
  void ApplyChange(const Batch& changes, size_t row);
  int64_t GetFloor(size_t node_index) const { return floors_[node_index]; }

  int64_t GetWatermark(size_t node_index) const;
  int64_t GetOutputWatermark(size_t node_index) const;

  // Equal for nodes of any trees that always have the same watermark. Checkpoints store it.
  uint64_t ComputeHash(size_t node_index) const;

  // Floors that `reader` lacks at its end keep their values.
  void WriteFloors(ByteWriter writer) const;
  void ReadFloors(ByteReader reader);

 private:
  std::vector<WatermarkNode> nodes_;
  std::vector<int64_t> floors_;
};

}  // namespace lockstep
