#pragma once

#include <optional>
#include <vector>

#include "physical/physical_plan.h"
#include "runtime/snapshot.h"

namespace lockstep {

// How a partition enters an attempt.
struct PartitionStart {
  PartitionState state;
  // In append order: they record that the partition is new, or that it comes from watermark order.
  std::vector<WatermarkOverride> overrides;
  // In watermark order: a partition that joins a running job must advance to this, which is above every cut so far.
  std::optional<int64_t> min_watermark;
};

// Returns the start of each of the table's `partition_count` partitions. `order` is empty if the pipeline has no cuts.
// A pipeline without positions in its own mode takes those of another.
std::vector<PartitionStart> PlanPartitionStarts(const std::vector<PartitionState>& restored_partitions,
                                                const TableDefinition& table, int partition_count,
                                                const Pipeline& pipeline, std::optional<ScanOrder> order);

}  // namespace lockstep
