#pragma once

#include <cstddef>
#include <cstdint>

namespace lockstep {

// Both respect the limits of the process's control group and its ancestors.
int GetAvailableCpuCount();
size_t GetAvailableMemoryBytes();

// Raises the soft limit to the hard one. A node opens a file or socket for each partition, sink and peer.
void RaiseOpenFileLimit();

// Chooses the allocator's page size for a node with this memory limit. Call it before the node's threads start.
void ConfigureAllocator(size_t memory_limit);

// A seed that differs between processes, also after a fork.
uint64_t CreateRandomSeed();

}  // namespace lockstep
