#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <filesystem>

// The resident memory of this process, and how much freed memory its allocator keeps.
namespace lockstep {

// Unlike getrusage, it excludes the memory that the parent had before this program was executed.
size_t ReadPeakResidentBytes();

// Call it before a node allocates its state.
void ConfigureAllocator(size_t memory_limit);

// Rises when memory is short. Each thread then empties its cache of freed objects, which can hold 7 MiB.
inline std::atomic<uint64_t> thread_cache_generation = 0;

// Starts a thread that keeps the process near `memory_limit`, by returning freed pages and then by paging.
// It runs until the process exits, so the process must not fork afterwards.
void StartResidentMemoryControl(size_t memory_limit, const std::filesystem::path& spill_directory);

}  // namespace lockstep
