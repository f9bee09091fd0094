#pragma once

#include <optional>
#include <vector>

#include "plan/table_definition.h"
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
// Throws JobError if the checkpoint is in append order and `order` is not.
std::vector<PartitionStart> PlanPartitionStarts(const std::vector<PartitionState>& restored_partitions,
                                                const TableDefinition& table, int partition_count, bool is_ordered,
                                                std::optional<ScanOrder> order);

}  // namespace lockstep
