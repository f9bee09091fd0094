#pragma once

#include <cstdint>
#include <vector>

#include "reference/driver/partition_cursor.h"
#include "types/order_key.h"

namespace lockstep {

// Applies the timestamp outlier rule of docs/equality.md to one partition, with a pass of its own over the rows.
// Returns an override of kind kOutlier for each outlier before `stop_position`, which must not stop `cursor`.
// `overrides` are the partition's given ones, by position.
std::vector<WatermarkOverride> FindOutliers(TableReader& table, PartitionCursor& cursor, int64_t partition_id,
                                            int64_t stop_position, int64_t threshold_ms,
                                            const std::vector<WatermarkOverride>& overrides);

}  // namespace lockstep
