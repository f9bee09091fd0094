#include "runtime/execution/shard_ranges.h"

#include <algorithm>

#include "runtime/exchange/key_group_splitter.h"

namespace lockstep {

std::vector<KeyGroupRange> ChooseShardRanges(std::span<const KeyGroupRange> node_ranges,
                                             std::vector<KeyGroupRange> stored_ranges, size_t min_count,
                                             size_t max_count) {
  std::ranges::sort(stored_ranges, {}, &KeyGroupRange::begin);
  size_t node_size = 0;
  for (const KeyGroupRange range : node_ranges) node_size += range.size();
  std::vector<KeyGroupRange> shard_ranges;
  for (const KeyGroupRange range : node_ranges) {
    std::vector<KeyGroupRange> parts;
    size_t max_stored_size = 1;
    for (const KeyGroupRange stored : stored_ranges) {
      if (!stored.Overlaps(range)) continue;
      parts.push_back(stored.Intersect(range));
      max_stored_size = std::max<size_t>(max_stored_size, stored.size());
    }
    const auto scale_count = [&](size_t count, size_t size) {
      return std::max<size_t>((count * range.size() + size / 2) / size, 1);
    };
    const size_t count = std::clamp(parts.empty() ? 1 : scale_count(1, max_stored_size),
                                    scale_count(min_count, node_size), scale_count(max_count, node_size));
    if (parts.size() != count) parts = DivideKeyGroups(range, count);
    std::ranges::copy(parts, std::back_inserter(shard_ranges));
  }
  return shard_ranges;
}

}  // namespace lockstep
