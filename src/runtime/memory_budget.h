#pragma once

#include <algorithm>
#include <cstddef>

namespace lockstep {

// Divides a node's memory limit. What is not listed here is left for staged output, frames and the allocator.
struct MemoryBudget {
  // The program's code and the threads' stacks and caches, and the allocator's own structures, whatever the job.
  static constexpr size_t kFixedBytes = size_t{48} << 20;

  explicit MemoryBudget(size_t limit)
      : limit(limit),
        divided(limit - std::min(limit / 2, kFixedBytes)),
        state(divided / 20 * 7),
        snapshots(std::min(divided / 10, size_t{64} << 20)),
        prefetch(std::min(divided / 16, size_t{256} << 20)),
        read_ahead(std::min(divided / 12, size_t{512} << 20)),
        epochs(divided / 10) {}

  size_t limit;
  size_t divided;     // What the following are shares of.
  size_t state;       // Resident operator state. The rest is spilled.
  size_t snapshots;   // Copies of state that wait for the store. The rest goes through the spill file.
  size_t prefetch;    // Records that connectors have fetched.
  size_t read_ahead;  // Decoded rows above the cut.
  size_t epochs;      // Rows of the epochs in flight, and separately the results that they emit.
};

}  // namespace lockstep
