#pragma once

#include <algorithm>
#include <map>
#include <tuple>
#include <vector>

#include "types/order_key.h"

namespace lockstep {

// Overrides by partition id, each list in the order in which they take effect.
using OverridesByPartition = std::map<int64_t, std::vector<WatermarkOverride>>;

inline OverridesByPartition GroupOverrides(std::vector<WatermarkOverride> overrides) {
  std::ranges::sort(overrides, {}, [](const WatermarkOverride& entry) {
    return std::tuple(entry.position, entry.kind, entry.watermark, entry.step);
  });
  OverridesByPartition groups;
  for (const WatermarkOverride& entry : overrides) groups[entry.partition_id].push_back(entry);
  return groups;
}

}  // namespace lockstep
