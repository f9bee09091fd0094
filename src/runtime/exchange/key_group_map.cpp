#include "runtime/exchange/key_group_map.h"

#include <algorithm>
#include <set>

#include "runtime/exchange/key_group_splitter.h"

namespace lockstep {

KeyGroupMap::KeyGroupMap(int node_count) {
  for (const KeyGroupRange range : DivideKeyGroups({}, node_count)) entries_.push_back({range, node_count_++});
}

KeyGroupMap::KeyGroupMap(std::span<const Entry> entries) {
  std::set<int> node_indexes;
  uint32_t end = 0;
  for (const auto& [key_groups, node_index] : entries) {
    if (key_groups.begin != end || key_groups.end <= end) {
      throw JobError("malformed data: key groups {} to {} follow a range that ends at {}", key_groups.begin,
                     key_groups.end, end);
    }
    end = key_groups.end;
    node_indexes.insert(node_index);
    if (entries_.empty() || entries_.back().node_index != node_index) entries_.push_back({key_groups, node_index});
    entries_.back().key_groups.end = end;
  }
  node_count_ = static_cast<int>(node_indexes.size());
  if (end != kKeyGroupCount || *node_indexes.begin() != 0 || *node_indexes.rbegin() != node_count_ - 1) {
    throw JobError("malformed data: a map of {} key groups to {} nodes is incomplete", end, node_count_);
  }
}

int KeyGroupMap::FindOwner(uint32_t key_group) const {
  LOCKSTEP_CHECK(key_group < kKeyGroupCount, "key group {} does not exist", key_group);
  const auto get_end = [](const Entry& entry) { return entry.key_groups.end; };
  return std::ranges::upper_bound(entries_, key_group, {}, get_end)->node_index;
}

std::vector<KeyGroupRange> KeyGroupMap::ListRanges(int node_index) const {
  std::vector<KeyGroupRange> ranges;
  for (const Entry& entry : entries_) {
    if (entry.node_index == node_index) ranges.push_back(entry.key_groups);
  }
  return ranges;
}

}  // namespace lockstep
