#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <limits>

#include "runtime/spill/paged_heap.h"

// Moves a process's new allocations into a PagedHeap, and keeps its resident memory near the limit by evicting that
// heap's pages. This is how memory spills that cannot be divided by key: any data structure of any operator.
//
// It has an effect only in a program whose operator new calls AllocateIfPaged. Thread-safe.
namespace lockstep {

// The ordinary allocator, which the pager's thread calls.
struct AllocatorControl {
  std::function<void(size_t resident_bytes)> observe_resident_bytes;  // For each sample.
  std::function<void()> release_free_pages;
};

// Starts a thread that runs until the process exits, so the process must not fork afterwards.
void StartHeapPaging(size_t memory_limit, std::filesystem::path spill_directory, AllocatorControl allocator);

// While it exists, the calling thread's allocations are paged, or with `is_paged` false only if memory has run out.
class PagingScope {
 public:
  explicit PagingScope(bool is_paged);
  PagingScope(const PagingScope&) = delete;
  PagingScope& operator=(const PagingScope&) = delete;
  ~PagingScope();

 private:
  bool was_paged_;
};

// While it exists and memory is paged, a timer signal makes the calling thread evict pages itself. So a thread that
// faults pages in quickly cannot outrun the eviction on a busy machine. It must not wait for the network meanwhile.
class EvictionScope {
 public:
  EvictionScope();
  EvictionScope(const EvictionScope&) = delete;
  EvictionScope& operator=(const EvictionScope&) = delete;
  ~EvictionScope();
};

// Throws the JobError of an allocation that could not be paged since the last call, as on a full disk.
void ThrowIfPagingFailed();

namespace heap_paging {

inline std::atomic<PagedHeap*> heap = nullptr;
inline std::atomic<size_t> min_paged_size = std::numeric_limits<size_t>::max();
inline thread_local bool is_thread_paged = false;

void* Allocate(size_t size, size_t alignment) noexcept;
void Free(void* pointer) noexcept;

}  // namespace heap_paging

// Returns nullptr if the allocation belongs in ordinary memory.
inline void* AllocateIfPaged(size_t size, size_t alignment) {
  if (size < heap_paging::min_paged_size.load(std::memory_order_relaxed) && !heap_paging::is_thread_paged) [[likely]] {
    return nullptr;
  }
  return heap_paging::Allocate(size, alignment);
}

// Returns false if `pointer` is not from AllocateIfPaged.
inline bool FreeIfPaged(void* pointer) {
  const PagedHeap* heap = heap_paging::heap.load(std::memory_order_acquire);
  if (heap == nullptr || !heap->Contains(pointer)) [[likely]] {
    return false;
  }
  heap_paging::Free(pointer);
  return true;
}

}  // namespace lockstep
