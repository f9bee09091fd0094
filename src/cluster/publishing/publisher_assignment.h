#pragma once

#include <cstdint>

namespace lockstep {

// Shards of earlier, larger attempts are divided among the nodes.
inline bool OwnsShard(uint32_t shard_index, int node_index, int node_count) {
  return static_cast<int>(shard_index) % node_count == node_index;
}

// The writers of a partitioned sink start at another node for each sink, because most sinks have only one.
inline bool OwnsWriter(int table_index, uint32_t writer_index, int node_index, int node_count) {
  return OwnsShard(table_index + writer_index, node_index, node_count);
}

}  // namespace lockstep
