// Replaces operator new and delete, so that every C++ allocation can be paged (runtime/spill/heap_paging.h).
// The nothrow forms stay the allocator's. Sanitizers need their own operators.
#ifdef LOCKSTEP_USES_JEMALLOC

#include <jemalloc/jemalloc.h>

#include <cstdlib>
#include <new>

#include "cli/resident_memory.h"
#include "runtime/spill/heap_paging.h"

namespace {

void* ThrowIfNull(void* pointer) {
  if (pointer == nullptr) throw std::bad_alloc();
  return pointer;
}

// Only a thread itself can empty its cache. Every busy thread makes large allocations, so the small ones need no check.
constexpr size_t kMinCheckedSize = 16 << 10;

void FlushThreadCacheIfRequested() {
  thread_local uint64_t flushed_generation = 0;
  if (flushed_generation == lockstep::thread_cache_generation.load(std::memory_order_relaxed)) return;
  flushed_generation = lockstep::thread_cache_generation;
  mallctl("thread.tcache.flush", nullptr, nullptr, nullptr, 0);
}

}  // namespace

void* operator new(size_t size) {
  if (size >= kMinCheckedSize) [[unlikely]]
    FlushThreadCacheIfRequested();
  void* pointer = lockstep::AllocateIfPaged(size, __STDCPP_DEFAULT_NEW_ALIGNMENT__);
  return pointer != nullptr ? pointer : ThrowIfNull(malloc(size));
}

void* operator new(size_t size, std::align_val_t alignment) {
  void* pointer = lockstep::AllocateIfPaged(size, static_cast<size_t>(alignment));
  return pointer != nullptr ? pointer : ThrowIfNull(aligned_alloc(static_cast<size_t>(alignment), size));
}

void* operator new[](size_t size) { return operator new(size); }
void* operator new[](size_t size, std::align_val_t alignment) { return operator new(size, alignment); }

void operator delete(void* pointer) noexcept {
  if (!lockstep::FreeIfPaged(pointer)) free(pointer);
}

// The size saves the allocator a lookup.
void operator delete(void* pointer, size_t size) noexcept {
  if (pointer != nullptr && !lockstep::FreeIfPaged(pointer)) sdallocx(pointer, size, 0);
}

void operator delete(void* pointer, std::align_val_t /*alignment*/) noexcept { operator delete(pointer); }
void operator delete(void* pointer, size_t /*size*/, std::align_val_t /*alignment*/) noexcept {
  operator delete(pointer);
}
void operator delete[](void* pointer) noexcept { operator delete(pointer); }
void operator delete[](void* pointer, size_t size) noexcept { operator delete(pointer, size); }
void operator delete[](void* pointer, std::align_val_t /*alignment*/) noexcept { operator delete(pointer); }
void operator delete[](void* pointer, size_t /*size*/, std::align_val_t /*alignment*/) noexcept {
  operator delete(pointer);
}

#endif
