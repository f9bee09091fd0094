#pragma once

#include <cstdint>

namespace lockstep {

// Shards of earlier, larger attempts are divided among the nodes.
inline bool OwnsShard(uint32_t shard_index, int node_index, int node_count) {
  return static_cast<int>(shard_index) % node_count == node_index;
}

// Returns the node that publishes one shard of a destination with `shard_count` shards. A shard has the output of the
// nodes whose index equals `shard_index` modulo `shard_count`. Those nodes divide the destinations among them, so that
// each reads only their parts.
inline int GetPublisherIndex(int destination_number, int shard_index, int shard_count, int node_count) {
  if (node_count <= shard_count) return shard_index % node_count;
  const int member_count = (node_count - shard_index + shard_count - 1) / shard_count;
  return shard_index + shard_count * (destination_number % member_count);
}

}  // namespace lockstep
