#pragma once

#include <cstdint>

namespace lockstep {

// The last OutputUnit of one shard that a destination has confirmed, for a destination that can lose the end of its
// history, as a database does in a failover. A publisher writes a unit only if the destination still has the previous
// one, so this one proves that it has all of them.
struct PublishedUnit {
  uint64_t destination_id = 0;
  int table_index = 0;
  int shard_index = 0;
  uint64_t checkpoint_id = 0;
  int part_count = 0;  // Of the transactions that have written it.
};

}  // namespace lockstep
