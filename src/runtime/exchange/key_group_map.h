#pragma once

#include <span>
#include <vector>

#include "state/key_hash.h"

namespace lockstep {

// The node that owns each key group. Every node owns at least one range, and may own several.
class KeyGroupMap {
 public:
  struct Entry {
    KeyGroupRange key_groups;
    int node_index = 0;

    bool operator==(const Entry& other) const = default;
  };

  // Gives each node one range, in the order of their indexes.
  explicit KeyGroupMap(int node_count);

  // Throws JobError unless the ascending `entries` cover every key group, and every node index up to the greatest.
  explicit KeyGroupMap(std::span<const Entry> entries);

  int node_count() const { return node_count_; }

  // By key group. Adjacent entries have different nodes.
  const std::vector<Entry>& entries() const { return entries_; }

  int FindOwner(uint32_t key_group) const;
  std::vector<KeyGroupRange> ListRanges(int node_index) const;

 private:
  std::vector<Entry> entries_;
  int node_count_ = 0;
};

}  // namespace lockstep
