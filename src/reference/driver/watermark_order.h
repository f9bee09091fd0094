#pragma once

#include <map>
#include <stop_token>
#include <vector>

#include "reference/driver/table_scan.h"

namespace lockstep {

// Overrides of kind kStartAppendOrder, by partition id.
using PartitionEnds = std::map<int64_t, WatermarkOverride>;

// Emits the rows and watermarks of `tables`, which are sorted by table index, in watermark order (docs/equality.md).
// With `ends`, it merges only those partitions, up to those positions. Blocks. Returns early on `stop_token`.
void MergeInWatermarkOrder(const std::vector<TableScan*>& tables, const std::stop_token& stop_token,
                           const PartitionEnds* ends = nullptr);

}  // namespace lockstep
