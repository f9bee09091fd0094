#pragma once

#include <memory>
#include <vector>

#include "connectors/source.h"
#include "simulation/scheduler.h"

namespace lockstep {

// A bounded table, with the length of each partition.
struct RecordedTable {
  std::shared_ptr<const Source> source;
  std::vector<PartitionInfo> partitions;
  std::vector<int64_t> end_offsets;  // By partition index.
};

RecordedTable RecordTable(std::shared_ptr<const Source> source);

// The records below `end_offset` exist from `time` on.
struct Burst {
  Duration time{};
  int64_t end_offset = 0;
  bool follows_outage = false;  // The partition is unreachable for some seconds before it.
};

using BurstTable = std::vector<std::vector<Burst>>;  // By partition index, and then by time.

struct PacingOptions {
  Duration end_time{};  // The last records, and the end of each partition, arrive then.
  // Behave like a topic: partitions appear while the job runs and become idle.
  bool is_live = false;
  // With `is_live`: the table is in append order, with timestamps near the simulated wall time.
  bool has_timestamps = false;
  BurstTable bursts;  // If given, no partition appears later or becomes idle.
  // With `has_timestamps`: all of them are right and recent, the table is unbounded, and no partition appears later.
  bool is_punctual = false;
};

// Returns a source that delivers the table's records in bursts of simulated time. Both arguments must outlive it.
std::shared_ptr<const Source> CreatePacedSource(const RecordedTable& table, Scheduler& scheduler,
                                                const PacingOptions& options);

}  // namespace lockstep
