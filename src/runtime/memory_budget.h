#pragma once

#include <algorithm>
#include <cstddef>

namespace lockstep {

// Divides a node's memory limit. What is not listed here is left for staged output, frames, the allocator and code.
struct MemoryBudget {
  explicit MemoryBudget(size_t limit)
      : limit(limit),
        state(limit / 20 * 7),
        snapshots(limit / 10),
        prefetch(std::min(limit / 16, size_t{256} << 20)),
        read_ahead(std::min(limit / 12, size_t{512} << 20)),
        epochs(limit / 10) {}

  size_t limit;
  size_t state;       // Resident operator state. The rest is spilled.
  size_t snapshots;   // Copies of state that wait for the store. The rest goes through the spill file.
  size_t prefetch;    // Records that connectors have fetched.
  size_t read_ahead;  // Decoded rows above the cut.
  size_t epochs;      // Rows of the epochs in flight, and separately the results that they emit.
};

}  // namespace lockstep
