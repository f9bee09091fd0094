#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>

namespace lockstep {

// Divides a node's memory limit. What is not listed here is left for staged output, frames and the allocator.
// Thread-safe. The limit changes when another job starts or ends, so read a share at each use.
struct MemoryBudget {
  // The program's code and the threads' stacks and caches, and the allocator's own structures, whatever the job.
  static constexpr size_t kFixedBytes = size_t{48} << 20;

  explicit MemoryBudget(size_t limit_bytes) { SetLimit(limit_bytes); }
  MemoryBudget(const MemoryBudget& other) : MemoryBudget(other.limit) {}

  void SetLimit(size_t limit_bytes) {
    limit = limit_bytes;
    divided = limit_bytes - std::min(limit_bytes / 2, kFixedBytes);
    state = divided / 5 * 2;
    snapshots = std::min(divided / 20, size_t{64} << 20);
    prefetch = std::min(divided / 16, size_t{256} << 20);
    read_ahead = std::min(divided / 7, size_t{512} << 20);
    epochs = divided / 6;
  }

  std::atomic<size_t> limit;
  std::atomic<size_t> divided;  // What the following are shares of.
  std::atomic<size_t> state;    // The capacity of the BufferManager: operator state, decompressors and fetched records.
  std::atomic<size_t> snapshots;   // Copies of state that wait for the store. The rest goes through the spill file.
  std::atomic<size_t> prefetch;    // Records that connectors have fetched.
  std::atomic<size_t> read_ahead;  // Decoded rows above the cut.
  std::atomic<size_t> epochs;      // Rows of the epochs in flight, and separately the results that they emit.
};

}  // namespace lockstep
