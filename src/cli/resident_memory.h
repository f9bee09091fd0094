#pragma once

#include <cstddef>

// The resident memory of this process, and how much freed memory its allocator keeps.
namespace lockstep {

// Unlike getrusage, it excludes the memory that the parent had before this program was executed.
size_t ReadPeakResidentBytes();

// Call it before a node allocates its state.
void ConfigureAllocator(size_t memory_limit);

// Starts a thread that makes the allocator return freed pages at once while the process is near `memory_limit`.
// It runs until the process exits, so the process must not fork afterwards.
void StartResidentMemoryControl(size_t memory_limit);

}  // namespace lockstep
