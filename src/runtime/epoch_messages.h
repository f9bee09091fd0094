#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "types/order_key.h"

namespace lockstep {

inline constexpr OrderKey kFirstOrderKey{};
inline constexpr OrderKey kLastOrderKey{kMaxWatermark, kMaxWatermark, 0};

// The first byte of every frame between engines.
enum class FrameKind : uint8_t {
  kReport,
  kPlan,
  kData,
  kRingState,
  kReportRequest,  // In place of a plan: asks for a newer report.
};

// One step of the exchange in front of one stage.
struct HopId {
  int stage = 0;
  int hop_index = 0;

  auto operator<=>(const HopId& other) const = default;
};

// The minimum of a table's partition watermarks after the previous cut, by the index of its SourceStep. Only for tables
// whose watermark changes an operator consumes.
using TableWatermarks = std::map<int, int64_t>;

struct PipelineReport {
  OrderKey max_cut = kLastOrderKey;  // Every row below it is buffered, and they are not too many for one epoch.
  int64_t min_active_watermark = kMaxWatermark;  // Over the partitions that are neither idle nor finished.
  int64_t max_idle_watermark = kMinWatermark;
  int64_t min_claimed_watermark = kMaxWatermark;  // Over all partitions, taking unconfirmed jumps at face value.
};

// Says that a subtree of nodes is ready for the next epoch.
struct EpochReport {
  enum Flag : uint8_t {
    kHasBacklog = 1,     // More input waits behind `max_cut`.
    kHasDueWork = 2,     // Results are due and not emitted.
    kIsOverloaded = 4,   // Input has outrun emission.
    kIsBlocked = 8,      // A sink applies backpressure.
    kIsUnfinished = 16,  // Some result is still to come.
    kHasLocalRows = 32,  // A pipeline without cuts has a backlog.
    kHasIdlePartition = 64,
    kHasRowsAtCut = 128,  // A full buffer has rows of an active partition with the last cut's watermark.
  };

  std::vector<PipelineReport> pipelines;
  uint8_t flags = 0;  // Each is set if it holds for any node.
  TableWatermarks table_watermarks;

  bool Has(Flag flag) const { return (flags & flag) != 0; }
  void LowerTableWatermark(int source_index, int64_t watermark);
  void Merge(const EpochReport& other);
  std::string Serialize() const;
  static EpochReport Parse(ByteReader& reader, size_t pipeline_count);
};

struct PipelinePlan {
  OrderKey cut = kFirstOrderKey;              // The epoch has the rows from the previous cut up to this one.
  int64_t idle_watermark = kMinWatermark;     // Idle partitions advance to it.
  int64_t claimed_watermark = kMinWatermark;  // The cluster's PipelineReport::min_claimed_watermark.

  bool operator==(const PipelinePlan& other) const = default;
};

// Starts the next epoch on every node.
struct EpochPlan {
  std::vector<PipelinePlan> pipelines;
  bool consumes_input = true;
  bool fires_windows = true;
  bool is_checkpoint = false;
  bool rewrites_all_blocks = false;
  bool is_final = false;
  TableWatermarks table_watermarks;

  std::string Serialize() const;
  static EpochPlan Parse(ByteReader& reader, size_t pipeline_count);
};

}  // namespace lockstep
