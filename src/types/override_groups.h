#pragma once

#include <algorithm>
#include <map>
#include <tuple>
#include <vector>

#include "types/order_key.h"
#include "types/ttl_clock.h"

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

inline LegacyClock FindLegacyClock(const OverridesByPartition& overrides, int table_index) {
  const auto entries = overrides.find(MakePartitionId(table_index, 0));
  if (entries == overrides.end()) return {};
  const auto entry =
      std::ranges::find(entries->second, WatermarkOverride::Kind::kEndLegacyClock, &WatermarkOverride::kind);
  return entry == entries->second.end() ? LegacyClock{} : LegacyClock{entry->step, entry->watermark};
}

}  // namespace lockstep
