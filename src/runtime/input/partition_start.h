#pragma once

#include <optional>
#include <vector>

#include "physical/physical_plan.h"
#include "runtime/snapshot.h"

namespace lockstep {

// How a partition enters an attempt.
struct PartitionStart {
  PartitionState state;
  // They record that the partition joins a running job, or that it comes from watermark order.
  std::vector<WatermarkOverride> overrides;
  // What checkpoints keep until the overrides have taken effect, so that a restore makes them again.
  std::optional<PartitionState> restored_state;
};

// Returns the start of each of the table's `partition_count` partitions. `order` is empty if the pipeline has no cuts.
// A pipeline without positions in its own mode takes those of another.
std::vector<PartitionStart> PlanPartitionStarts(const std::vector<PartitionState>& restored_partitions,
                                                const TableDefinition& table, int partition_count,
                                                const Pipeline& pipeline, std::optional<ScanOrder> order);

}  // namespace lockstep
