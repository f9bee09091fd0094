#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>

#include "runtime/input/partition_buffer.h"
#include "types/override_groups.h"

namespace lockstep {

// What the partitions of one table in one pipeline share.
struct TableReading {
  int node_index = 0;  // Of the SourceStep in the physical plan.
  WatermarkOptions watermark_options;
  PartitionBuffer::Options buffer_options;
  bool has_deterministic_outliers = false;
  const OverridesByPartition* replayed_overrides = nullptr;
  // No cut of an earlier attempt was above it. The first cuts of this attempt can be lower than those.
  int64_t restored_watermark = kMinWatermark;
  std::optional<OrderKey> last_cut;  // Of this attempt, once it has reached `restored_watermark`.
  // If it reports watermark changes: the minimum over all its partitions, before the rows of the last cut.
  int64_t watermark = kMinWatermark;
  std::unique_ptr<SourceSession> session;
  std::unique_ptr<TableDecoder> row_decoder;
  std::unique_ptr<TableDecoder> lookahead_decoder;

  bool ExceedsIdleTimeout(Duration silence) const {
    const std::chrono::milliseconds timeout(watermark_options.idle_timeout_ms);
    return timeout.count() != 0 && silence >= timeout;
  }
};

// Opens another reader of one partition. `on_readable` runs with the scheduler's mutex.
using ReaderOpener = std::function<std::unique_ptr<PartitionReader>(const ReadPosition& position, Task on_readable)>;

}  // namespace lockstep
